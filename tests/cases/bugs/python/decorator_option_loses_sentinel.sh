#!/bin/bash
# A decorator marks an unset option with a sentinel object of its closure. The script changes nothing.
# Expected: [2, 4], as in a serial loop.
# CONTROL=1 uses None as the sentinel.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import functools

def limit_result(function):
    unset = object()
    options = {"limit": unset}

    @functools.wraps(function)
    def call_function(rain):
        return function(rain) if options["limit"] is unset else min(function(rain), options["limit"])
    call_function.options = options
    return call_function

@limit_result
def simulate(rain):
    return 2 * rain
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model


print(metacomm.map(model.simulate, {"rain": [1, 2]}, output="out", workers=1, progress=False)["value"][:].tolist())
PYTHON
[ "${CONTROL:-0}" = 0 ] || sed -i "s/object()/None/" model.py
run_script
report_script_acceptance "[2, 4]" "a function with an unset option"
