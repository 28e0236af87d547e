#!/bin/bash
# The script calls a function of a second module, which lowers a decorator's limit. That affects only the second row.
# Expected: [2, 3], as in a serial loop.
# Without the option send, the call is refused.
# CONTROL=1 has that assignment in the script.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools

def limit_result(function):
    options = {"limit": 100}

    @functools.wraps(function)
    def call_function(rain):
        return min(function(rain), options["limit"])
    call_function.options = options
    return call_function

@limit_result
def simulate(rain):
    return 2 * rain
PYTHON
cat > configuration.py <<'PYTHON'
import model

def configure_model():
    model.simulate.options["limit"] = 3
PYTHON
statement='configuration.configure_model()'
[ "${CONTROL:-0}" = 0 ] || statement='model.simulate.options["limit"] = 3'
cat > script.py <<PYTHON
import configuration, metacomm, model

$statement
print(metacomm.map(model.simulate, {"rain": [1, 2]}, send=["model.simulate.options"], output="out", workers=1, progress=False)["value"][:].tolist())
PYTHON
require_refusal_before_launch
# shellcheck disable=SC2119 # The script has no arguments.
run_script
report_script_acceptance "[2, 3]" "units with a changed option"
