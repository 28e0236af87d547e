#!/bin/bash
# A module changes to a subdirectory when it is imported. Each worker starts there, and its import repeats the change.
# Expected: the values of a serial loop.
# CONTROL=1 gives os.chdir an absolute path.
source "$(dirname "$0")/../../lib/python.sh"

mkdir data
cat > model.py <<PYTHON
import os

os.chdir("${CONTROL:+$PWD/}data")

def simulate(rain):
    return 2 * rain
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model

with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    print(pool.map(model.simulate, [1, 2]))
PYTHON
run_script
report_script_acceptance "[2, 4]" "a module that changes the directory"
