#!/bin/bash
# A Pool's function reads rain.txt. The user edits the file, is refused, and adds recompute=True, as the refusal
# advises. A unit takes 5 s.
# Expected: the results of the new file.
# CONTROL=1 uses metacomm.map.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, pathlib, sys, time

def simulate(scale):
    time.sleep(5.1)
    return scale * float(pathlib.Path("rain.txt").read_text())

options = {"output": "out", "workers": 2, "progress": False, "recompute": sys.argv[2] == "recompute"}
if sys.argv[1] == "1":
    print(metacomm.map(simulate, {"scale": [1, 2]}, **options)["value"][:].tolist())
else:
    with metacomm.Pool(**options) as pool:
        print(pool.map(simulate, [1, 2]))
PYTHON
echo 1 > rain.txt
run_script "${CONTROL:-0}" resume
require_success "the first run"
echo 10 > rain.txt
run_script "${CONTROL:-0}" resume
grep -q 'recompute=True' stderr || report_setup_error "the edit is not refused with the advice recompute=True"
run_script "${CONTROL:-0}" recompute
report_script_acceptance "[10.0, 20.0]" "results with recompute=True ($(wc -l < stderr) lines of warnings)"
