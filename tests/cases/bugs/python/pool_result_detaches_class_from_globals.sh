#!/bin/bash
# A Pool's function returns an instance of a script's class that has a defaultdict(lambda: 0.0). The script changes a
# global variable, which a method of the class reads, between calls.
# Expected: the values of a serial loop, or a refusal.
# CONTROL=1 uses defaultdict(float).
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import collections, metacomm, sys

IS_CONTROL = sys.argv[1] == "1"

class Reach:
    def __init__(self):
        self.totals = collections.defaultdict(float if IS_CONTROL else lambda: 0.0)

    def add_rain(self, rain):
        self.totals["runoff"] += RAIN_SCALE * rain

def simulate(rain):
    reach = Reach()
    reach.add_rain(rain)
    return reach

runoffs = []
with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    for RAIN_SCALE in (1.0, 2.0, 3.0):
        runoffs.append(pool.submit(simulate, 10.0).result().totals["runoff"])
print(runoffs, simulate(10.0).totals["runoff"])
PYTHON
run_script "${CONTROL:-0}"
report_script_outcome "[10.0, 20.0, 30.0] 30.0" "three calls, and one in the script"
