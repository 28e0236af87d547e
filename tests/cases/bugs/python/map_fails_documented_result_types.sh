#!/bin/bash
# Functions of metacomm.map return None, a list of texts, a list of dates, and a DataFrame with a text column.
# Expected: each unit is saved.
# CONTROL=1 returns numbers in the same containers.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import datetime, metacomm, pandas, sys

is_control = sys.argv[1] == "1"
RESULTS = {
    "none": {"peak": 1.0, "breach_time": 0.0 if is_control else None},
    "texts": [1, 2] if is_control else ["upper", "lower"],
    "dates": [1] if is_control else [datetime.date(2020, 1, 1)],
    "frame": pandas.DataFrame({"gauge": [1, 2] if is_control else ["upper", "lower"], "flow": [1.0, 2.0]}),
}
failed_names = []
for name in RESULTS:
    try:
        metacomm.map(lambda name: RESULTS[name], {"name": [name]}, output=f"out_{name}", workers=1, progress=False)
    except metacomm.UnitsFailedError:
        failed_names.append(name)
print(failed_names)
PYTHON
run_script "${CONTROL:-0}"
report_script_acceptance "[]" "the result types that fail"
