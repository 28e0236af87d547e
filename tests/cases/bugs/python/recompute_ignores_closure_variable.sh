#!/bin/bash
# A module's decorator keeps a setting in its closure, and the script sets it. The user changes the value, and repeats
# the script with recompute=True.
# Expected: the results of the new value.
# Without the option send, the call is refused.
# CONTROL=1 uses a new output directory.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools

def limit_result(function):
    maximum = float("inf")

    @functools.wraps(function)
    def wrapper(rain):
        return min(function(rain), maximum)

    def set_maximum(value):
        nonlocal maximum
        maximum = value

    wrapper.set_maximum = set_maximum
    return wrapper

@limit_result
def simulate(rain):
    return 10 * rain
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model, sys

model.simulate.set_maximum(int(sys.argv[1]))
options = {"output": "out", "workers": 1, "progress": False, "recompute": "--recompute" in sys.argv}
print(metacomm.map(model.simulate, {"rain": [1, 2, 3]}, send=["model.simulate.maximum"], **options)["value"][:].tolist())
PYTHON
require_refusal_before_launch 15
run_script 15
require_success "the first run"
[ "${CONTROL:-0}" = 0 ] || sed -i 's/"out"/"out2"/' script.py
run_script 25 --recompute
report_script_acceptance "[10, 20, 25]" "recompute=True with another maximum"
