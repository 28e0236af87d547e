#!/bin/bash
# A function returns the time until the flood arrives. Without a flood, pandas gives NaT for that duration.
# Expected: a timedelta64 field with 1 hour and NaT.
# CONTROL=1 has a flood in both rows.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, pandas, sys

def simulate(rain):
    depth = pandas.Series([0, rain], pandas.to_timedelta([0, 1], "h"))
    return {"delay": depth.index[depth > 1].min()}

table = {"rain": [2, int(sys.argv[1])]}
delays = metacomm.map(simulate, table, output="out", workers=1, progress=False).to_pandas()["delay"]
print(list(map(str, delays)) == [str(simulate(rain)["delay"]) for rain in table["rain"]])
PYTHON
run_script $((${CONTROL:-0} ? 3 : 0))
report_script_acceptance True "a missing duration"
