#!/bin/bash
# A script changes a shared array of 80 MB in place before each Pool.submit.
# Expected: the values of a serial loop, or a refusal.
# CONTROL=1 uses Pool.map, which is refused.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, numpy, sys

def get_first_depth(index, depths):
    return float(depths[index])

depths = numpy.ones(10_000_000)
with metacomm.Pool(output="out", workers=1, progress=False, shared={"depths": depths}) as pool:
    futures = []
    for depth in (1.0, 2.0, 3.0):
        depths[0] = depth
        futures.append(pool.map(get_first_depth, [0]) if sys.argv[1] == "1" else pool.submit(get_first_depth, 0))
    print([future.result() for future in futures])
PYTHON
run_script "${CONTROL:-0}"
report_script_outcome "[1.0, 2.0, 3.0]" "depths at each submission"
