#!/bin/bash
# A script sets an inherited class attribute to True for one call of a Pool, and to False again for the next.
# Expected: the values of a serial loop, or a refusal.
# CONTROL=1 makes the call with False first.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, sys

class Model:
    has_snow = False

class MountainModel(Model):
    def compute_runoff(self, rain):
        return rain / 2 if self.has_snow else rain

def simulate(rain):
    return MountainModel().compute_runoff(rain)

runoffs = {}
with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    for has_snow in (False, True) if sys.argv[1] == "1" else (True, False):
        MountainModel.has_snow = has_snow
        runoffs[has_snow] = pool.map(simulate, [8.0])
print(runoffs[True], runoffs[False])
PYTHON
run_script "${CONTROL:-0}"
report_script_outcome "[4.0] [8.0]" "runoffs with and without snow"
