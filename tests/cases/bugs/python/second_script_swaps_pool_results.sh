#!/bin/bash
# A calibration submits its next trial from a done callback that takes 3 s. Meanwhile the same script is started again
# with the same output directory and other trials, and is refused.
# Expected: the first script's futures have the results of their own arguments.
# CONTROL=1 does not start the second script.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, pathlib, queue, sys, time

def simulate(depth):
    time.sleep(5 if depth > 1000 else 0)
    return 2 * depth

def submit_next_trial(future):
    pathlib.Path("is_in_callback").touch()
    time.sleep(3)
    next_futures.put(pool.submit(simulate, first_depth + 1))

first_depth, next_futures = int(sys.argv[1]), queue.Queue()
with metacomm.Pool(output="out", workers=2, progress=False) as pool:
    first_future = pool.submit(simulate, first_depth)
    first_future.add_done_callback(submit_next_trial)
    print(first_future.result(), next_futures.get().result())
    while first_depth == 1 and pathlib.Path("/proc/self/cwd/hold").exists():
        time.sleep(0.05)
PYTHON

run_second_script() {
  wait_until $hang_timeout test -e is_in_callback && timeout -k 1 $hang_timeout python3 script.py 1001 > second_stdout 2> second_stderr
  rm hold
}
[ -n "${CONTROL:-}" ] || touch hold  # The first script keeps its Pool open until the second one has ended.
[ -n "${CONTROL:-}" ] || run_second_script &
run_script 1
wait
[ -n "${CONTROL:-}" ] || grep -q RefusedError second_stderr || report_setup_error "the second script was not refused"
((exit_status == 124)) && report_failure "the first script does not end"
report_script_acceptance "2 4" "the results of the first script"
