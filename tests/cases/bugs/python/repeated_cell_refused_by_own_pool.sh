#!/bin/bash
# A notebook's cell has `pool = metacomm.Pool(output=...)` and a pool.map, and is run again after it has finished.
# Expected: the saved results.
# CONTROL=1 closes the first Pool.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, sys

def simulate(x):
    return 2 * x

for _ in range(2):
    pool = metacomm.Pool(output="out", workers=1, progress=False)
    values = pool.map(simulate, [1, 2, 3])
    if sys.argv[1] == "1":
        pool.shutdown()
print(values)
PYTHON
run_script "${CONTROL:-0}"
report_script_acceptance "[2, 4, 6]" "the repeated cell"
