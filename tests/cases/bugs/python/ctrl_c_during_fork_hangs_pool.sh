#!/bin/bash
# Ctrl-C arrives while the first call of a Pool forks a script that has 400 MB of data. A timer with the handler of
# SIGINT selects that moment. The script then repeats the call, as in a notebook.
# Expected: KeyboardInterrupt and then the results, or just the results.
# CONTROL=1 sends no interrupt.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, numpy, os, signal, sys

depths = [numpy.ones(10_000) for _ in range(5_000)]
timer_delays = [] if sys.argv[1] == "1" else [0.001]
signal.signal(signal.SIGALRM, signal.default_int_handler)
os.register_at_fork(before=lambda: timer_delays and signal.setitimer(signal.ITIMER_REAL, timer_delays.pop()))

with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    try:
        results = pool.map(abs, [-1, -2])
    except KeyboardInterrupt:
        results = pool.map(abs, [-1, -2])
print(results)
PYTHON
run_script "${CONTROL:-0}"
((exit_status == 124 || exit_status == 137)) && report_failure "the call has not ended: $(head -n 1 stderr)"
report_script_acceptance "[1, 2]" "the results"
