#!/bin/bash
# A function of metacomm.map returns a DataArray as xarray reads it without decoding, and as rioxarray.open_rasterio does
# by default. The units of its time axis are kept, but not its calendar "360_day", so the NetCDF export has other dates.
# Its _FillValue is dropped too, so the mean of a depth of 2 and a dry cell is -4998.5. There is no warning.
# A table run keeps both attributes of the same array.
# Breaks P2 (values round-trip with mask and labels), E2 (the export is CF) and SU9 (missing cells are not counted).
# Expected: the export has the calendar, and the summary omits the fill value; or the units fail.
# Cause: annotate_labelled_array (python/metacomm/_fields.py) keeps only units, long_name and standard_name.
# CONTROL=1 returns NaN for the dry cell, and the standard calendar.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import sys
import metacomm, xarray

is_control = sys.argv[1] == "1"
calendar, fill_value = ("standard", float("nan")) if is_control else ("360_day", -9999.0)

def simulate(is_dry):
    time = ("time", [0, 3600], {"units": "days since 2000-01-01", "calendar": calendar})
    values = [fill_value if is_dry else 2.0, 1.0]
    return {"depth": xarray.DataArray(values, dims="time", coords={"time": time}, attrs={"_FillValue": fill_value})}

if __name__ == "__main__":
    results = metacomm.map(simulate, {"is_dry": [False, True]}, output="out", workers=1, progress=False)
    if (mean := results.summarize("depth", missing_as="omit")["mean"][0]) != 2:
        print(f"the mean depth is {mean}, expected 2;", end=" ")
    expected_day = str(xarray.decode_cf(xarray.Dataset(simulate(False)))["time"].values[1])[:10]
    if (day := str(results.to_xarray()["time"].values[1])[:10]) != expected_day:
        print(f"the last day is {day}, expected {expected_day}")
PYTHON
run_script "${CONTROL:-0}"
is_script_refused && report_pass "refused: $(get_exception_line)"
require_success "the script"
[ -s stdout ] && report_failure "$(cat stdout)"
report_pass "the calendar and the fill value are kept"
