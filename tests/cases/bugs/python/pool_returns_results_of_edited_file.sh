#!/bin/bash
# A Pool's function reads rain.txt. After the run, the user edits the file, and runs the script for other members, some
# of which the first run had too.
# Expected: the results of the new file, or a refusal.
# CONTROL=1 also repeats the first member, which is refused.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, pathlib, sys

def simulate(member):
    return member * float(pathlib.Path("rain.txt").read_text())

with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    futures = [pool.submit(simulate, int(member)) for member in sys.argv[1:]]
    print([future.result() for future in futures][:3])
PYTHON
echo 1 > rain.txt
run_script 1 2 3 4 5 6 7 8
require_success "the first run"
echo 10 > rain.txt
run_script 9 8 7 $([ -z "${CONTROL:-}" ] || echo 1)
report_script_outcome "[90.0, 80.0, 70.0]" "members 9, 8 and 7 after the edit"
