#!/bin/bash
# A function of metacomm.map returns the time to peak as a datetime.timedelta of 3 hours. The script documents its
# fields with units={"peak": "m3 s-1", "time_to_peak": "hours"}.
# Expected: the export says 3 hours, in any unit, or the option is refused.
# CONTROL=1 leaves time_to_peak out of `units`.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import datetime
import os

import metacomm

SECONDS_BY_UNITS = {"microseconds": 1e-6, "milliseconds": 1e-3, "seconds": 1, "minutes": 60, "hours": 3600}


def simulate(rain):
    return {"peak": 2.0 * rain, "time_to_peak": datetime.timedelta(hours=3)}


if __name__ == "__main__":
    units = {"peak": "m3 s-1"} | ({} if os.environ.get("CONTROL") == "1" else {"time_to_peak": "hours"})
    results = metacomm.map(simulate, {"rain": [1]}, output="out", workers=1, units=units, progress=False)
    variable = results.to_xarray()["time_to_peak"]
    print(round(float(variable[0]) * SECONDS_BY_UNITS[variable.attrs["units"]] / 3600))
PYTHON
run_script
report_script_outcome 3 "the time to peak in hours, by the units of the dataset"
