#!/bin/bash
# The script of a Pool is killed after its first call, as when a notebook's kernel is restarted, so its job goes on. The
# user runs it again with recompute=True. The script joins that job and drops the option: it gets the old results, with no
# message. With CHANGE=1, a data file is corrected first, and the RefusedError recommends the option that was given.
# Expected: all 6 units run again in revision 2, or an error says that the job must be cancelled first.
# CONTROL=1 cancels the job after the kill.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import os, pathlib, signal
import metacomm
def simulate_member(factor):
    return factor * int(pathlib.Path("forcing.txt").read_text())
if __name__ == "__main__":
    is_repeated = os.path.exists("is_repeated")
    with metacomm.Pool(workers=2, output="out", recompute=is_repeated) as pool:
        print(sum(pool.map(simulate_member, range(6))), flush=True)
        if not is_repeated:
            os.kill(os.getpid(), signal.SIGKILL)
PYTHON
echo 1 > forcing.txt
# shellcheck disable=SC2119 # The script has no arguments.
run_script 2> /dev/null
[ "$(cat stdout)" = 15 ] || report_setup_error "the first run has no result: $(tail -n 1 stderr)"
[ "${CONTROL:-0}" != 1 ] || metacomm cancel out > /dev/null 2>&1
[ "${CHANGE:-0}" != 1 ] || echo 2 > forcing.txt
touch is_repeated
# shellcheck disable=SC2119 # The script has no arguments.
run_script
is_script_refused && get_exception_line | grep -q cancel && report_pass "refused: $(get_exception_line)"
is_script_refused && report_failure "recompute=True is refused: $(get_exception_line)"
require_success script.py
revisions=$(metacomm export out --provenance 2> /dev/null |
  "$python" -c 'import csv, sys; print(*(row["revision"] for row in csv.DictReader(sys.stdin)))')
[ "$revisions" = "2 2 2 2 2 2" ] && report_pass "all units were computed again"
report_failure "exit status 0, but the results have the revisions $revisions; messages: [$(grep -i recompute stderr)]"
