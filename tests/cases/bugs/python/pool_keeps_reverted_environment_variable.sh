#!/bin/bash
# A script that was started with SCENARIO=base sets os.environ["SCENARIO"] to "wet", then to "base", between calls.
# Expected: each call sees the value of its time, or a refusal.
# CONTROL=1 runs "base" first.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, os, sys

RAIN_SCALES = {"base": 1.0, "wet": 2.0}

def simulate(rain):
    return rain * RAIN_SCALES[os.environ["SCENARIO"]]

runoffs = {}
with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    for scenario in ("base", "wet") if sys.argv[1] == "1" else ("wet", "base"):
        os.environ["SCENARIO"] = scenario
        runoffs[scenario] = pool.map(simulate, [10.0, 20.0])
print(runoffs["base"], runoffs["wet"])
PYTHON
SCENARIO=base run_script "${CONTROL:-0}"
report_script_outcome "[10.0, 20.0] [20.0, 40.0]" "runoffs of the scenarios base and wet"
