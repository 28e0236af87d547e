#!/bin/bash
# A Pool's function returns Series of times: in the fixed zone CST, in steps of DateOffset(months=1), and in working
# days with a holiday.
# Expected: equal Series.
# CONTROL=1 uses a zone without a name, and no frequency.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import datetime, metacomm, pandas, sys

IS_CONTROL = sys.argv[1] == "1"

def make_flows(name):
    zone = datetime.timezone(datetime.timedelta(hours=-6), *([] if IS_CONTROL else ["CST"]))
    times = {
        "zone": pandas.date_range("2020-01-01", periods=3, freq="h", tz=zone),
        "months": pandas.date_range("2020-01-15", periods=3, freq=pandas.DateOffset(months=1)),
        "working_days": pandas.bdate_range("2020-01-01", periods=3, freq="C", holidays=["2020-01-02"]),
    }[name]
    return pandas.Series([1.0, 2.0, 3.0], pandas.DatetimeIndex(list(times)) if IS_CONTROL else times)

with metacomm.Pool(output="out", workers=1, progress=False) as pool:
    futures = {name: pool.submit(make_flows, name) for name in ("zone", "months", "working_days")}
print([name for name, future in futures.items() if future.exception() or not future.result().equals(make_flows(name))])
PYTHON
run_script "${CONTROL:-0}"
report_script_acceptance "[]" "the Series that do not come back"
