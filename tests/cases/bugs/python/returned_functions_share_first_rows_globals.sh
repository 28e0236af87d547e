#!/bin/bash
# A Pool's function puts its item into a global variable, and returns a function that reads it.
# Expected: each call's own value, or the last one's, as in a serial loop.
# CONTROL=1 makes the variable local.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm

def fit_rating_curve(gauge):
    global coefficient
    coefficient = 10 * gauge
    return lambda stage: coefficient * stage

with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    print([curve(1) for curve in pool.map(fit_rating_curve, [1, 2, 3])])
PYTHON
[ "${CONTROL:-0}" = 0 ] || sed -i '/global coefficient/d' script.py
run_script
[ "$(cat stdout)" = "[30, 30, 30]" ] && report_pass "the values equal those of a serial loop"
report_script_outcome "[10, 20, 30]" "three returned functions"
