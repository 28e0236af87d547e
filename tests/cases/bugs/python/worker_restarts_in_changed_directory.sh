#!/bin/bash
# A script changes to its data directory before it imports metacomm. The user runs `metacomm run -- python
# /absolute/script.py`; `python -m package.script` fails too.
# Expected: exit status 0 and [2, 4, 6].
# CONTROL=1 names the script by a relative path.
source "$(dirname "$0")/../../lib/python.sh"

mkdir data
cat > script.py <<'PYTHON'
import os

os.chdir("data")
import metacomm

def simulate(x):
    return 2 * x

if __name__ == "__main__":
    print(metacomm.map(simulate, {"x": [1, 2, 3]}, progress=False)["value"][:].tolist())
PYTHON
unset PYTHONHASHSEED
script_directory=$PWD/
[ "${CONTROL:-0}" = 0 ] || script_directory=
run_job $hang_timeout --workers 2 -- python3 "${script_directory}script.py"
((exit_status == 0)) && [ "$(cat stdout)" = "[2, 4, 6]" ] && report_pass "the values equal those of a serial loop"
report_failure "exit status $exit_status: $(tail -n 1 stderr)"
