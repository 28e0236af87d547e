#!/bin/bash
# The function of metacomm.map reads the environment variable RAIN. The user repeats the finished script with another
# value and recompute=True. A unit takes 5 s.
# Expected: the results of the new value.
# CONTROL=1 uses units without a delay.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, os, sys, time

UNIT_SECONDS = 0 if sys.argv[1] == "1" else 5.1

def simulate(scale):
    time.sleep(UNIT_SECONDS)
    return scale * float(os.environ["RAIN"])

options = {"output": "out", "workers": 2, "progress": False, "recompute": sys.argv[2] == "recompute"}
print(metacomm.map(simulate, {"scale": [1, 2]}, **options)["value"][:].tolist())
PYTHON
RAIN=1 run_script "${CONTROL:-0}" resume
require_success "the first run"
RAIN=10 run_script "${CONTROL:-0}" recompute
report_script_acceptance "[10.0, 20.0]" "results with recompute=True ($(wc -l < stderr) lines of warnings)"
