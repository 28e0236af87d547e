#!/bin/bash
# A function returns the distinct land classes of its row as ", ".join(set(...)). Workers have PYTHONHASHSEED=0, and the script
# has another seed, as it does by default.
# Expected: the results, with the classes in any order.
# CONTROL=1 sorts them.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm

def simulate(rain):
    flooded_cells = ["forest", "urban", "water", "crop", "urban", "grass", "road", "rail", "marsh", "sand", "rock"]
    return {"peak": 2 * rain, "classes": ", ".join(set(flooded_cells))}

results = metacomm.map(simulate, {"rain": [1.5, 2.5]}, output="out", workers=1, progress=False)
print(results["peak"][:].tolist())
PYTHON
[ -z "${CONTROL:-}" ] || sed -i 's/set(flooded_cells)/sorted(&)/' script.py
unset PYTHONHASHSEED
run_script
report_script_acceptance "[3.0, 5.0]" "a result in the order of a set"
