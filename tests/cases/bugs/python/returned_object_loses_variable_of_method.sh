#!/bin/bash
# A module's unit sets a global variable, and returns an object whose method reads it.
# Expected: the method gives 30, as after a serial call; or a refusal.
# CONTROL=1 keeps the value in the object.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
rain_rate = 1

class Curve:
    def __init__(self):
        self.rate = rain_rate

    def compute_rain(self, hours):
        return rain_rate * hours

def fit_curve(rate):
    global rain_rate
    rain_rate = rate
    return Curve()
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model

with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    print(pool.submit(model.fit_curve, 3).result().compute_rain(10))
PYTHON
[ "${CONTROL:-0}" = 0 ] || sed -i 's/return rain_rate/return self.rate/' model.py
run_script
report_script_outcome 30 "the value of the method"
