#!/bin/bash
# A shared input is a DataArray whose time coordinate has a time zone. The function sums the rain of one local day.
# Expected: the value of a serial loop, or a refusal.
# CONTROL=1 uses local times without a zone.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, numpy, pandas, sys

def sum_daily_rain(scale, rain):
    return float(scale * rain.sel(time="2020-01-02").sum())

times = pandas.date_range("2020-01-01", periods=72, freq="h", name="time", tz="America/Chicago")
if sys.argv[1] == "1":
    times = times.tz_localize(None)
rain = pandas.Series(numpy.arange(72.0), times).to_xarray()
assert sum_daily_rain(1.0, rain) == 852.0
results = metacomm.map(sum_daily_rain, {"scale": [1.0]}, shared={"rain": rain}, output="out", workers=1, progress=False)
print(results["value"][0])
PYTHON
run_script "${CONTROL:-0}"
report_script_outcome "852.0" "the rain of one day"
