#!/bin/bash
# A function looks up a catchment through functools.cache. The script uses the same look-up to select the catchments
# that it submits. The limit of open files is 256 here, to keep the case small; the usual 1,024 needs 1,020 submissions.
# Expected: the sum of a serial loop.
# CONTROL=1 fills the cache before the first submission.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import functools, metacomm, os, sys, time

@functools.cache
def load_catchment(index):
    return {"area": index + 1.0}

def simulate(index):
    # A unit outlasts the submissions.
    while not os.path.isdir("submitted"):
        time.sleep(0.05)
    return load_catchment(index)["area"]

indices = (index for index in range(300) if load_catchment(index)["area"] > 0)
if sys.argv[1] == "1":
    indices = list(indices)
with metacomm.Pool(output="out", workers=2, progress=False) as pool:
    try:
        futures = [pool.submit(simulate, index) for index in indices]
    finally:
        os.mkdir("submitted")
    print(sum(future.result() for future in futures))
PYTHON
ulimit -S -n 256
run_script "${CONTROL:-0}"
grep -q 'Too many open files' stderr && report_failure "$(grep -m 1 'Too many open files' stderr)"
report_script_acceptance "45150.0" "300 submissions"
