#!/bin/bash
# Each row returns a Series whose times are the storm's start plus a travel time. For the first row they are whole
# seconds, and for the second they are not.
# Expected: Field.coordinates has the times that the function returned, or a refusal.
# CONTROL=1 uses whole seconds in both rows.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, pandas, sys

def route_flood(velocity):
    travel_time = pandas.Timedelta(microseconds=round(1e9 / velocity))
    return pandas.Series([1.0, 2.0], pandas.date_range("2020-01-01", periods=2, freq="h", name="time") + travel_time)

velocities = [1.0, 2.0 if sys.argv[1] == "1" else 3.0]
results = metacomm.map(route_flood, {"velocity": velocities}, output="out", workers=1, progress=False)
for unit_id, velocity in enumerate(velocities):
    times = results["value"].coordinates["time"][unit_id]
    if times.tolist() != route_flood(velocity).index.to_pydatetime().tolist():
        print(f"unit {unit_id} begins at {times[0]}")
        break
else:
    print("equal times")
PYTHON
run_script "${CONTROL:-0}"
report_script_outcome "equal times" "the coordinate time"
