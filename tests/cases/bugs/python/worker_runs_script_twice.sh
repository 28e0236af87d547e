#!/bin/bash
# Under `metacomm run -- python script.py`, the script creates a scratch directory for its process at its top level.
# Expected: exit status 0 and [2, 4, 6].
# CONTROL=1 sets PYTHONHASHSEED, so that no worker starts again.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, os

os.mkdir(f"scratch_{os.getpid()}")

def simulate(x):
    return 2 * x

if __name__ == "__main__":
    print(metacomm.map(simulate, {"x": [1, 2, 3]}, progress=False)["value"][:].tolist())
PYTHON
unset PYTHONHASHSEED
[ "${CONTROL:-0}" = 0 ] || export PYTHONHASHSEED=0
run_job $hang_timeout --workers 2 -- python3 script.py
((exit_status == 0)) && [ "$(cat stdout)" = "[2, 4, 6]" ] && report_pass "the values equal those of a serial loop"
report_failure "exit status $exit_status: $(tail -n 1 stderr)"
