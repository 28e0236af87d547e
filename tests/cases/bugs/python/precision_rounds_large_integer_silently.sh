#!/bin/bash
# A field with precision=1 has the integer 2**60 + 100. It is saved as a double that is 100 less, with status 0. Release 0.5.0 refused it.
# Promise: B4, B5 (a lossy conversion is refused).
# Expected: an error within the precision, or a refusal.
# Cause: widen_rounded_fields (python/metacomm/_fields.py) stores an integer array as doubles without a test of its values.
# CONTROL=1 uses 2**40 + 100.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<PYTHON
import metacomm, numpy, pandas, xarray
def simulate(rain):
    return {"count": numpy.array([rain, 2 ** (40 if ${CONTROL:-0} else 60) + 100])}
if __name__ == "__main__":
    results = metacomm.map(simulate, {"rain": [1]}, output="out", workers=1, progress=False, precision={"count": 1})
    print(int(results["count"][0][1]) % 1024)
PYTHON
run_script
report_script_outcome 100 "the last bits of the count"
