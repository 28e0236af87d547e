#!/bin/bash
# A decorator computes the default of its option at the first call. The script loads that option from a file, and it
# affects only the second row.
# Expected: [2, 3], as in a serial loop.
# Without the option send, the call is refused.
# CONTROL=1 has a literal default.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools

def limit_result(function):
    options = {}

    @functools.wraps(function)
    def call_function(rain):
        if "limit" not in options:
            options["limit"] = 10**2
        return min(function(rain), options["limit"])
    call_function.options = options
    return call_function

@limit_result
def simulate(rain):
    return 2 * rain
PYTHON
cat > script.py <<'PYTHON'
import json, metacomm, model

model.simulate.options.update(json.load(open("options.json")))
print(metacomm.map(model.simulate, {"rain": [1, 2]}, send=["model.simulate.options"], output="out", workers=1, progress=False)["value"][:].tolist())
PYTHON
echo '{"limit": 3}' > options.json
[ "${CONTROL:-0}" = 0 ] || sed -i 's/10\*\*2/100/' model.py
require_refusal_before_launch
run_script
report_script_acceptance "[2, 3]" "units with a changed option"
