#!/bin/bash
# pool.starmap(simulate, [()] * 3), the usual way to repeat a function whose inputs are all in `shared`, makes no call and
# returns [], without an error. multiprocessing.Pool.starmap returns three results.
# Breaks P8 and P15 (a Pool stands in for other pools), and B2 (every unit has one result).
# Expected: three results, or an error.
# Cause: Pool.starmap and PoolView.starmap (python/metacomm/pool.py) transpose the rows, which leaves no iterable.
# CONTROL=1 passes one argument in each row.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import sys
import metacomm

def simulate(scale=1, *, rain):
    return scale * rain

if __name__ == "__main__":
    with metacomm.Pool(output="out", workers=1, shared={"rain": 7}, progress=False) as pool:
        print(pool.starmap(simulate, [(1,) if sys.argv[1] == "1" else ()] * 3))
PYTHON
run_script "${CONTROL:-0}"
report_script_outcome "[7, 7, 7]" "starmap omits calls"
