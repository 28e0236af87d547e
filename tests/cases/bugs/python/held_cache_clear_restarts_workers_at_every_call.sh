#!/bin/bash
# A module caches its terrain with functools.cache, and has `atexit.register(load_terrain.cache_clear)`, or a list of such methods.
# Nothing is cleared during the run, yet each call of the Pool gets a new worker process, which loads the terrain again.
# Release 0.5.0 kept one process.
# Promise: P14 (functools.cache needs no declaration), P12 (a worker restarts after a change or a clearing).
# Expected: one process serves all 6 calls.
# Cause: watch_caches in python/metacomm/_function/cleared_caches.py sets has_bypass, and check_caches then records a clearing at each call.
# CONTROL=1 does not register the method.
source "$(dirname "$0")/../../lib/python.sh"

cat > model.py <<PYTHON
import atexit, functools, os
@functools.cache
def load_terrain():
    return 1
if not ${CONTROL:-0}:
    atexit.register(load_terrain.cache_clear)
def get_process_id(roughness):
    return load_terrain() * os.getpid()
PYTHON
cat > script.py <<'PYTHON'
import metacomm, model
if __name__ == "__main__":
    with metacomm.Pool(workers=1, output="out", progress=False) as pool:
        print(len({pool.submit(model.get_process_id, roughness).result() for roughness in range(6)}))
PYTHON
# shellcheck disable=SC2119 # The script has no arguments.
run_script
report_script_acceptance 1 "the number of worker processes"
