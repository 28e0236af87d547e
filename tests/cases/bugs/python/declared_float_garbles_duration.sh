#!/bin/bash
# A function of metacomm.map returns a duration or a date in a field that result_type declares as float. Every unit is
# saved, but results["time_to_peak"] gives 4.8e18 microseconds for 2 hours. NaT, and a masked integer, become the number
# -9.2e18, which summaries count. There is no error.
# Breaks P2 (durations and masks round-trip), P3 (a result of another type fails) and B5.
# Expected: 2 hours and a mean of 2 hours, or failed units.
# Cause: apply_declaration (python/metacomm/_fields.py) widens an annotated int64 to double, but keeps python_dtype and the
# integer's missing value; Field._convert_numbers then views the double's bits as a time.
# CONTROL=1 declares the field as int.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import datetime, sys
import metacomm, pandas

def simulate(hours):
    return {"time_to_peak": datetime.timedelta(hours=hours) if hours else pandas.NaT}

if __name__ == "__main__":
    result_type = {"time_to_peak": int if sys.argv[1] == "1" else float}
    results = metacomm.map(simulate, {"hours": [2, 0]}, output="out", workers=1, result_type=result_type, progress=False)
    mean = results.summarize("time_to_peak", missing_as="omit")["mean"]
    print(results["time_to_peak"][0], f"with the mean {mean:g}")
PYTHON
run_script "${CONTROL:-0}"
report_script_outcome "7200000000 microseconds with the mean 7.2e+09" "the duration is changed"
