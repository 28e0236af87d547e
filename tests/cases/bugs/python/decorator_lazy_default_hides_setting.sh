#!/bin/bash
# A decorator assigns the default of its option at the first call. The script sets that option, which affects only the
# second row.
# Expected: [2, 3], as in a serial loop.
# Without the option send, the call is refused.
# CONTROL=1 has that option in the source of the module already.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools

def limit_result(function):
    options = {}

    @functools.wraps(function)
    def call_function(rain):
        if "limit" not in options:
            options["limit"] = 100
        return min(function(rain), options["limit"])
    call_function.options = options
    return call_function

@limit_result
def simulate(rain):
    return 2 * rain
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model

model.simulate.options["limit"] = 3
print(metacomm.map(model.simulate, {"rain": [1, 2]}, send=["model.simulate.options"], output="out", workers=1, progress=False)["value"][:].tolist())
PYTHON
[ "${CONTROL:-0}" = 0 ] || sed -i s/100/3/ model.py
require_refusal_before_launch
run_script
report_script_acceptance "[2, 3]" "units with a changed option"
