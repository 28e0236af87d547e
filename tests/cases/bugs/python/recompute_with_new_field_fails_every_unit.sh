#!/bin/bash
# The function of metacomm.map gets a second result field. The user is refused, and adds recompute=True, as the refusal
# advises.
# Expected: results with both fields, or a refusal that keeps the saved results.
# CONTROL=1 changes only the value of the first field.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, sys

SCALE, HAS_VOLUME = int(sys.argv[1]), sys.argv[2] == "volume"

def simulate(rain):
    return {"peak": SCALE * rain} | ({"volume": 100 * rain} if HAS_VOLUME else {})

results = metacomm.map(simulate, {"rain": [1, 2, 3]}, output="out", workers=2, progress=False, recompute=SCALE == 2)
print(results["peak"][:].tolist())
PYTHON
run_script 1 peak
require_success "the first run"
run_script 2 "$([ -n "${CONTROL:-}" ] && echo peak || echo volume)"
saved_count=$(count_saved_rows out)
((saved_count == 3)) || report_failure "$saved_count of 3 results are left: $(get_exception_line | cut -c 1-60)"
report_script_outcome "[2, 4, 6]" "the recomputed peaks"
