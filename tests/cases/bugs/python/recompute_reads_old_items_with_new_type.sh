#!/bin/bash
# A calibration with Pool.map gets a fourth parameter, and is repeated with recompute=True, as the refusal advises.
# Expected: the results of the new items, or a refusal that keeps the saved results.
# CONTROL=1 keeps three parameters, and changes only the function.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, numpy, sys

parameter_count, WEIGHT = int(sys.argv[1]), float(sys.argv[2])

def compute_misfit(parameters):
    return WEIGHT * float(parameters.mean())

with metacomm.Pool(output="out", workers=2, progress=False, recompute=WEIGHT == 2) as pool:
    print(pool.map(compute_misfit, numpy.outer([1.0, 2.0, 3.0], numpy.ones(parameter_count))))
PYTHON
run_script 3 1
require_success "the first run"
run_script "$([ -n "${CONTROL:-}" ] && echo 3 || echo 4)" 2
saved_count=$(count_saved_rows out)
((exit_status != 0 && saved_count < 3)) &&
  report_failure "$saved_count results are left, and the script ends with: $(grep -m 1 malformed stderr || tail -n 1 stderr)"
report_script_outcome "[2.0, 4.0, 6.0]" "the misfits of the new items"
