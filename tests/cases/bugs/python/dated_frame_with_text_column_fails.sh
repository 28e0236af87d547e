#!/bin/bash
# A function returns a DataFrame with a column of numbers, a column of text, and dates as its index.
# Expected: a field for each column.
# CONTROL=1 uses the default index.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import metacomm, pandas

def simulate(rain):
    return pandas.DataFrame({"depth": [0, rain], "state": ["dry", "wet"]}, pandas.date_range("2020", periods=2))

print(*metacomm.map(simulate, {"rain": [1.5]}, output="out", workers=1, progress=False)["state"][0])
PYTHON
[ -z "${CONTROL:-}" ] || sed -i 's/, pandas.date_range.*/)/' script.py
run_script
report_script_acceptance "dry wet" "a DataFrame with dates and text"
