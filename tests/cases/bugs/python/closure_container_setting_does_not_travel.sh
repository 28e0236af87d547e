#!/bin/bash
# A module's decorator keeps a dict of settings in its closure, and the script changes an item through a setter. The
# setting affects only an item that the script does not repeat.
# Expected: the values of a serial loop.
# Without the option send, the call is refused.
# CONTROL=1 keeps the dict in a variable of the module.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools

settings = {"maximum": 1000}

def limit_result(function):
    settings = {"maximum": 1000}

    @functools.wraps(function)
    def wrapper(rain):
        return min(function(rain), settings["maximum"])

    wrapper.set_maximum = lambda value: settings.update(maximum=value)
    return wrapper

@limit_result
def simulate(rain):
    return 10 * rain
PYTHON
[ -z "${CONTROL:-}" ] || sed -i '/^    settings = /d' model.py
cat > script.py <<'PYTHON'
import metacomm, model

model.simulate.set_maximum(25)
with metacomm.Pool(send=["model.simulate.settings"], output="out", workers=1, progress=False) as pool:
    print(pool.map(model.simulate, [1, 3]))
PYTHON
require_refusal_before_launch
run_script
report_script_acceptance "[10, 25]" "results with the maximum 25"
