#!/bin/bash
# A module has a memoizing decorator with `wrapper.cache_clear = cache.clear`. The function sets a row's parameter and
# clears the cache, so it carries no state between rows. The script only calls metacomm.map.
# Expected: the values of a serial loop.
# CONTROL=1 clears the cache through the cell, with a lambda.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<PYTHON
import functools

def memoize(function):
    cache = {}

    @functools.wraps(function)
    def wrapper(*arguments):
        if arguments not in cache:
            cache[arguments] = function(*arguments)
        return cache[arguments]

    wrapper.cache_clear = (lambda: cache.clear()) if ${CONTROL:-0} else cache.clear
    return wrapper

parameters = {}

@memoize
def compute_runoff(rain):
    return parameters["scale"] * rain

def simulate(scale):
    parameters["scale"] = scale
    compute_runoff.cache_clear()
    return compute_runoff(10)
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model

results = metacomm.map(model.simulate, {"scale": [1, 2, 3]}, output="out", workers=1, progress=False)
print(results["value"][:].tolist())
PYTHON
run_script
report_script_acceptance "[10, 20, 30]" "a function that clears its cache"
