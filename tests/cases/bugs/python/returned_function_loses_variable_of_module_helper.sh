#!/bin/bash
# A module's unit sets a global variable, and returns a lambda that reads it through a named function of that module.
# Expected: the returned function gives 30, as in a serial call. Without the option send, the result is refused.
# CONTROL=1 reads the variable in the lambda itself.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
rain_rate = 1

def compute_rain(hours):
    return rain_rate * hours

def fit_curve(rate):
    global rain_rate
    rain_rate = rate
    return lambda hours: compute_rain(hours)
PYTHON
[ -z "${CONTROL:-}" ] || sed -i 's/: compute_rain(hours)/: rain_rate * hours/' model.py
cat > script.py <<'PYTHON'
import metacomm, model

with metacomm.Pool(send=["model.rain_rate"], output="out", workers=1, progress=False) as pool:
    print(pool.submit(model.fit_curve, 3).result()(10))
PYTHON
require_refusal_without_declaration
run_script
report_script_acceptance 30 "the value of the returned function"
