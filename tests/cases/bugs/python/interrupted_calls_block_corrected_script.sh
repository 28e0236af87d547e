#!/bin/bash
# A submitted function never ends, since its tolerance is 0. The user presses Ctrl-C, corrects the tolerance, and runs
# the script again with recompute=True.
# Expected: the results of the corrected function, or a refusal.
# CONTROL=1 removes the output directory after Ctrl-C.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, signal, sys, time

signal.signal(signal.SIGINT, signal.default_int_handler)
TOLERANCE = float(sys.argv[1])

def simulate(depth):
    residual = 1.0
    while residual >= TOLERANCE:
        residual /= 2
        time.sleep(0.001)
    return 2 * depth

with metacomm.Pool(output="out", workers=2, progress=False, recompute=TOLERANCE > 0) as pool:
    futures = [pool.submit(simulate, depth) for depth in range(6)]
    print([future.result() for future in futures])
PYTHON
python3 script.py 0 2> first_stderr &
script_pid=$!
wait_until $hang_timeout has_status out "sum(site['running_count'] for site in status['sites']) == 2" ||
  report_setup_error "the first script has not started two units"
kill -INT $script_pid
wait $script_pid
[ -z "${CONTROL:-}" ] || rm -rf out
run_script 0.01
((exit_status == 124)) && report_failure "the corrected script has not ended"
report_script_outcome "[0, 2, 4, 6, 8, 10]" "the results of the corrected function"
