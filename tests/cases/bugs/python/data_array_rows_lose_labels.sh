#!/bin/bash
# A table's column is a DataArray of members by gauges. The function weights its row with a DataArray of areas that has
# the same gauges in another order.
# Expected: the values of a serial loop over the DataArray, or a refusal.
# CONTROL=1 passes list(rain), whose items keep their labels.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, sys, xarray

AREAS = xarray.DataArray([100.0, 1.0], coords={"gauge": ["lower", "upper"]})

def compute_volume(rain):
    return float((rain * AREAS).sum())

rain = xarray.DataArray([[1.0, 0.0], [0.0, 2.0]], coords={"member": [0, 1], "gauge": ["upper", "lower"]})
assert [compute_volume(row) for row in rain] == [1.0, 200.0]
table = {"rain": list(rain) if sys.argv[1] == "1" else rain}
print(metacomm.map(compute_volume, table, output="out", workers=1, progress=False)["value"][:].tolist())
PYTHON
run_script "${CONTROL:-0}"
report_script_outcome "[1.0, 200.0]" "volumes by member"
