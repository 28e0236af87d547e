#!/bin/bash
# A script rewrites forcing.txt before each call of its Pool, which is allowed. It is interrupted after 2 of 4 scenarios,
# and run again from a shell with one more variable, which nothing reads. The resume's check repeats a unit of the first
# scenario on the current file, and refuses the run: "does not reproduce a saved result. It differs in $UNREAD_SETTING".
# Expected: the sums 3 6 9 12.
# CONTROL=1 resumes with the same variables.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import os, pathlib
import metacomm
def simulate_member(factor):
    return factor * int(pathlib.Path("forcing.txt").read_text())
if __name__ == "__main__":
    sums = []
    with metacomm.Pool(workers=2, output="out") as pool:
        for rain in (1, 2, 3, 4):
            if rain == 3 and not os.path.exists("is_resumed"):
                raise KeyboardInterrupt
            pathlib.Path("forcing.txt").write_text(str(rain))
            sums.append(sum(pool.map(simulate_member, [1, 2])))
    print(*sums)
PYTHON
# shellcheck disable=SC2119 # The script has no arguments.
run_script
(($(count_saved_rows out) == 4)) || report_setup_error "the first run did not save 4 units: $(tail -n 1 stderr)"
touch is_resumed
[ "${CONTROL:-0}" = 1 ] || export UNREAD_SETTING=1
# shellcheck disable=SC2119 # The script has no arguments.
run_script
report_script_acceptance "3 6 9 12" "the resume"
