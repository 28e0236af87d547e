#!/bin/bash
# A module configures a library inside the function, as python.md says, through a decorator that runs the set-up once in
# each process. The script tries one row itself before it calls metacomm.map.
# Expected: the values of a serial loop.
# Without the option per_process, the call is refused.
# CONTROL=1 leaves out the trial in the script.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import decimal, functools

def run_once(function):
    has_run = False

    @functools.wraps(function)
    def wrapper():
        nonlocal has_run
        if not has_run:
            function()
            has_run = True

    return wrapper

@run_once
def configure_library():
    decimal.getcontext().prec = 3

def simulate(x):
    configure_library()
    return float(1 / decimal.Decimal(x))
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model, sys

if sys.argv[1] == "0":
    model.simulate(1)
results = metacomm.map(model.simulate, {"x": [1, 2, 3]}, per_process=["model.configure_library.has_run"], output="out", workers=1, progress=False)
print(results["value"][:].tolist())
PYTHON
require_refusal_before_launch "${CONTROL:-0}"
run_script "${CONTROL:-0}"
report_script_acceptance "[1.0, 0.5, 0.333]" "a function with a set-up that runs once"
