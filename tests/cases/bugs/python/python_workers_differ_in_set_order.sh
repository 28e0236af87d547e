#!/bin/bash
# A script under `metacomm run` returns one value for each gauge of a set of names, in the set's order. A unit takes 5.5
# s, so the script does not repeat one. A serial loop has one order for all rows.
# Expected: all results have one order, or the job has a nonzero status.
# CONTROL=1 sets PYTHONHASHSEED.
source "$(dirname "$0")/../../lib/single_host.sh"

unset PYTHONHASHSEED
! is_control || export PYTHONHASHSEED=1
cat > script.py <<'PYTHON'
import time, metacomm

def simulate(x):
    time.sleep(5.5)
    return [float(name[6:]) for name in {f"gauge_{index}" for index in range(12)}]

if __name__ == "__main__":
    metacomm.map(simulate, {"x": range(8)}, output="out", progress=False)
PYTHON
run_job $hang_timeout --workers 4 -- python3 script.py
((exit_status == 2)) || grep -q '^metacomm.errors.RefusedError' stderr && report_pass "refused: $(tail -n 1 stderr)"
require_success "the run"
order_count=$(metacomm export out | tail -n +2 | cut -d, -f4-15 | sort -u | wc -l)
((order_count == 1)) && report_pass "all results have one order"
report_failure "exit status 0; the results have $order_count different orders of the gauges"
