#!/bin/bash
# A function of metacomm.map returns a window of a hydrograph, flow[start:start + 2], whose labels are its days. A summary
# of the windows that start on days 0 and 5 averages day 0 with day 5, without a refusal or a warning. Windows that start
# on days 1 and 5 are refused.
# Breaks SU11 (different coordinates are refused unless by_position).
# Expected: RefusedError.
# Cause: list_coordinates (python/metacomm/_fields.py) saves no coordinate for the labels 0, 1, ..., and FindMisalignment
# (src/export/netcdf/result_survey.cc) takes a member without a coordinate for one that agrees.
# CONTROL=1 starts the first window on day 1.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import sys
import metacomm, pandas

def simulate(start):
    return {"flow": pandas.Series(range(10), dtype=float)[start : start + 2]}

if __name__ == "__main__":
    results = metacomm.map(simulate, {"start": [int(sys.argv[1]), 5]}, output="out", workers=1, progress=False)
    try:
        print("the mean of different days is", results.summarize("flow")["mean"])
    except metacomm.RefusedError:
        pass
PYTHON
run_script "${CONTROL:-0}"
require_success "the script"
[ -s stdout ] && report_failure "$(cat stdout)"
report_pass "the summary is refused"
