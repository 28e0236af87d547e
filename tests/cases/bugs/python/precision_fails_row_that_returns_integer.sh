#!/bin/bash
# A function of metacomm.map returns max(0, depth), which is the integer 0 for a dry member. Without `precision` all rows
# are saved as floats. With precision={"depth": 0.001}, every dry row fails with "needs the type float or double", so
# the results that remain are the wet ones.
# Breaks P2 and P3 (integers and floats are one type of field), and S6 (no good unit fails).
# Expected: the depths 0 and 1.5.
# Cause: AnnotateFields (src/bindings/python/schema.cc) puts the precision on the int64 of that result, which Type refuses.
# CONTROL=1 returns 0.0.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import sys
import metacomm

dry_depth = 0.0 if sys.argv[1] == "1" else 0

def simulate(level):
    return {"depth": max(dry_depth, level - 10)}

if __name__ == "__main__":
    results = metacomm.map(simulate, {"level": [11.5, 9.0]}, output="out", workers=1, precision={"depth": 0.001}, progress=False)
    print(results["depth"][:].tolist())
PYTHON
run_script "${CONTROL:-0}"
report_script_acceptance "[1.5, 0.0]" "a row with an integer depth"
