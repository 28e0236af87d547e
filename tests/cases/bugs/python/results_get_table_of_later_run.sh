#!/bin/bash
# A script or notebook keeps the Results of one metacomm.map, renames or removes its directory, and runs another table with
# the same `output`, to compare the two. The first object then has its own results beside the second run's table:
# to_pandas() says that rain 5 gave the peak of rain 1. There is no error or warning.
# Breaks P10, and L11 (runs that share a path share no results).
# Expected: the first run's table, or an error.
# Cause: RunResults::GetCallRows (src/export/run_results.cc) reads DIR/calls at the first use of the table, by its path,
# and compares it with nothing in the log that the reader has open. read_table_index does the same.
# CONTROL=1 reads the first table before the second run.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import os, sys
import metacomm

def simulate(rain):
    return {"peak": 10 * rain}

if __name__ == "__main__":
    first = metacomm.map(simulate, {"rain": [1.0, 2.0]}, output="out", workers=1, progress=False)
    first["peak"][:]
    if sys.argv[1] == "1":
        first.table["rain"]
    os.rename("out", "out_first")
    metacomm.map(simulate, {"rain": [5.0, 6.0]}, output="out", workers=1, progress=False)
    try:
        rows = first.to_pandas()[["rain", "peak"]].values.tolist()
    except metacomm.Error:
        sys.exit()
    if rows != [[1, 10], [2, 20]]:
        print(f"the first run's rain and peak are {rows}")
PYTHON
run_script "${CONTROL:-0}"
require_success "the script"
[ -s stdout ] && report_failure "$(cat stdout)"
report_pass "no row mixes the two runs"
