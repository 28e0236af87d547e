#!/bin/bash
# A function of metacomm.map returns flow.sel(time=flow.idxmax()): the peak, with its time as a coordinate. The time is in
# the log, but metacomm.open, to_xarray and the NetCDF export all lack it, without a message.
# Breaks P2 (a DataArray is stored with its coordinates) and E3 (per-member coordinates are exported without loss).
# Expected: the field and the dataset have the time of each peak.
# Cause: ResultLayout::ListCoordinates (src/export/result_layout.cc) returns nothing for a variable without attributes, and
# a scalar has no attribute "dimensions".
# CONTROL=1 gives the array a long_name.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import sys
import metacomm, xarray

attributes = {"long_name": "flow"} if sys.argv[1] == "1" else {}

def simulate(rain):
    flow = xarray.DataArray([1.0, 5.0, rain], {"hour": [6, 12, 18]}, "hour", attrs=attributes)
    return {"peak": flow.isel(hour=int(flow.values.argmax()))}

if __name__ == "__main__":
    results = metacomm.map(simulate, {"rain": [2.0, 9.0]}, output="out", workers=1, progress=False)
    print([labels[:].tolist() for labels in results["peak"].coordinates.values()],
          [labels.values.tolist() for name, labels in results.to_xarray().variables.items() if "hour" in name])
PYTHON
run_script "${CONTROL:-0}"
report_script_outcome "[[12, 18]] [[12, 18]]" "the hours of the peaks are lost"
