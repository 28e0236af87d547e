#!/bin/bash
# A module maps a grid file into memory through a memoizing decorator. The script tries one row before metacomm.map.
# Expected: the values of a serial loop.
# Without the option per_process, the call is refused.
# CONTROL=1 leaves out the trial.
source "$(dirname "$0")/../../lib/python.sh"

printf '\1\2\3' > grid.bin
cat > model.py <<'PYTHON'
import functools, mmap

def memoize(function):
    cache = {}

    @functools.wraps(function)
    def wrapper(*arguments):
        if arguments not in cache:
            cache[arguments] = function(*arguments)
        return cache[arguments]

    return wrapper

@memoize
def open_grid(path):
    with open(path, "rb") as file:
        return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)

def simulate(cell):
    return open_grid("grid.bin")[cell]
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model, sys

if sys.argv[1] == "0":
    model.simulate(0)
results = metacomm.map(model.simulate, {"cell": [0, 1, 2]}, per_process=["model.open_grid.cache"], output="out", workers=1, progress=False)
print(results["value"][:].tolist())
PYTHON
require_refusal_before_launch "${CONTROL:-0}"
run_script "${CONTROL:-0}"
report_script_acceptance "[1, 2, 3]" "a function with a memoized memory map"
