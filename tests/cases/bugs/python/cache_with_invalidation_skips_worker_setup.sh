#!/bin/bash
# A memoizing decorator with invalidate_entry(key) makes a set-up function run once in each process. The script calls the
# model once before metacomm.map.
# Expected: [1, 2], as in a serial loop.
# Without the option per_process, the call is refused.
# CONTROL=1 omits the call in the script.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<'PYTHON'
import decimal, functools

def memoize_results(function):
    cache = {}

    @functools.wraps(function)
    def call_function(key):
        if key not in cache:
            cache[key] = function(key)
        return cache[key]

    def invalidate_entry(key):
        cache.pop(key, None)
    call_function.invalidate_entry = invalidate_entry
    return call_function

@memoize_results
def configure_library(rounding):
    decimal.getcontext().rounding = rounding

def simulate(rain):
    configure_library(decimal.ROUND_FLOOR)
    return int(decimal.Decimal(1.4 * rain).to_integral_value())
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model, sys

if sys.argv[1] == "0":
    model.simulate(1)
print(metacomm.map(model.simulate, {"rain": [1, 2]}, per_process=["model.configure_library.cache"], output="out", workers=1, progress=False)["value"][:].tolist())
PYTHON
require_refusal_before_launch "${CONTROL:-0}"
run_script "${CONTROL:-0}"
report_script_acceptance "[1, 2]" "units after a memoized set-up"
