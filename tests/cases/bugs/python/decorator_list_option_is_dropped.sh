#!/bin/bash
# The script sets a decorator's option, which a call only reads, to a list; it affects only the second row. Workers do
# not get it. The same holds for an array, and for a number that is set by setattr or through an alias of the dict.
# Expected: [2, 3], as in a serial loop.
# Without the option send, the call is refused.
# CONTROL=1 uses a tuple.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools

def clip_result(function):
    options = {}

    @functools.wraps(function)
    def call_function(rain):
        minimum, maximum = options.get("bounds", (0, 100))
        return max(minimum, min(function(rain), maximum))
    call_function.options = options
    return call_function

@clip_result
def simulate(rain):
    return 2 * rain
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model, sys

model.simulate.options["bounds"] = (0, 3) if sys.argv[1] == "1" else [0, 3]
print(metacomm.map(model.simulate, {"rain": [1, 2]}, send=["model.simulate.options"], output="out", workers=1, progress=False)["value"][:].tolist())
PYTHON
require_refusal_before_launch "${CONTROL:-0}"
if ! timeout -k 5 $hang_timeout python3 script.py "${CONTROL:-0}" > stdout 2> stderr; then
  report_failure "the script failed: $(tail -n 1 stderr)"
fi
[ "$(cat stdout)" = "[2, 3]" ] && report_pass "the workers have the option"
report_failure "the results are $(cat stdout); expected [2, 3]"
