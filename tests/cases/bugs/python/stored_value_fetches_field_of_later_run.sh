#!/bin/bash
# A script or notebook keeps a Pool's result with a StoredValue, renames or removes the output directory, and opens a new
# Pool with the same `output`. fetch() of the first result then returns the grid of the new run's unit with the same id,
# which had another argument. There is no error.
# Breaks SO9 (a missing stored field is never read as other values) and L11 (runs that share a path share no results).
# Expected: the first grid, or an error.
# Cause: StoredValue (python/metacomm/stored_value.py) holds only a path and a unit id, not the run's id or the blob's checksum.
# CONTROL=1 gives the second Pool another directory.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import os, sys
import metacomm, numpy

def simulate(rain):
    return {"depth": numpy.full(2, rain)}

def run_pool(output, rain):
    with metacomm.Pool(output=output, workers=1, store={"depth": "site"}, progress=False) as pool:
        return pool.submit(simulate, rain).result()

if __name__ == "__main__":
    first = run_pool("out", 1.0)
    os.rename("out", "out_first")
    run_pool("out_second" if sys.argv[1] == "1" else "out", 7.0)
    try:
        depth = first["depth"].fetch().tolist()
    except metacomm.Error:
        sys.exit()
    if depth != [1, 1]:
        print(f"the depth of the call with rain 1 is {depth}")
PYTHON
run_script "${CONTROL:-0}"
require_success "the script"
[ -s stdout ] && report_failure "$(cat stdout)"
report_pass "the first result has no field of the second run"
