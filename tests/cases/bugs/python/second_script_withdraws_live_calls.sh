#!/bin/bash
# While a script waits for 60 submitted calls, a short script looks up the first call in the same output directory. It
# is started up to six times, and is refused each time.
# Expected: the first script gets all of its results, after about 15 s.
# CONTROL=1 does not start the second script.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, sys, time

def simulate(depth):
    time.sleep(0.5 if depth else 0)
    return 2 * depth

with metacomm.Pool(output="out", workers=2, progress=False) as pool:
    futures = [pool.submit(simulate, depth) for depth in range(int(sys.argv[1]))]
    print(sum(future.result() for future in futures))
PYTHON

run_second_script() {
  wait_until $hang_timeout has_status out "status['saved_count'] >= 3" || return
  for attempt in 1 2 3 4 5 6; do
    has_status out "status['unit_count'] == 60 and status['saved_count'] < 50" || return
    timeout -k 1 $hang_timeout python3 script.py 1 >> second_stdout 2>> second_stderr
  done
}
[ -n "${CONTROL:-}" ] || run_second_script &
run_script 60
((exit_status == 124)) &&
  report_failure "the first script has not ended; $(metacomm status out | grep -o '^saved [0-9]* of [0-9]*')"
report_script_acceptance "3540" "the sum of the first script's results"
