#!/bin/bash
# A script computes peaks with Pool.map. The user adds a call for volumes before it, is refused, and adds
# accept_changes=True. The function for peaks is unchanged, and still called.
# Expected: the volumes and the peaks, or a refusal.
# CONTROL=1 adds the new call after the old one.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, sys

def compute_peak(rain):
    return 2 * rain

def compute_volume(rain):
    return 100 * rain

FUNCTIONS = {"peak": compute_peak, "volume": compute_volume}
with metacomm.Pool(output="out", workers=1, progress=False, accept_changes=len(sys.argv) > 2) as pool:
    results = {name: pool.map(FUNCTIONS[name], [1, 2]) for name in sys.argv[1:]}
print(results["peak"], results.get("volume"))
PYTHON
run_script peak
require_success "the first run"
if [ -n "${CONTROL:-}" ]; then run_script peak volume; else run_script volume peak; fi
report_script_outcome "[2, 4] [100, 200]" "peaks and volumes"
