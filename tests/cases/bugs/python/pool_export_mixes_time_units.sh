#!/bin/bash
# A Pool's function returns a pandas.Timedelta of 1 hour for one item, and a datetime.timedelta of 48 hours for another.
# The futures are right. The export and metacomm.open have bare integers in one field, nanoseconds for the first and
# microseconds for the second, so `--highest 1` selects the 1 hour. Arrays of datetime64[D] and [s] are mixed alike.
# Breaks E1 and E5 (exact values; selections), and P10. docs/calibration.md: "Exports need one result type in all calls".
# Expected: the unit with 48 hours is the highest, or the export is refused, as for other results of two types.
# Cause: a Pool keeps a time's unit only in the attribute python_schema, which RunResults::DefineLayouts does not compare.
# CONTROL=1 returns pandas.Timedelta for both.
source "$(dirname "$0")/../../lib/python.sh"

cat > script.py <<'PYTHON'
import datetime, sys
import metacomm, pandas

def simulate(has_peak, is_control):
    limit = pandas.Timedelta(hours=48) if is_control else datetime.timedelta(hours=48)
    return {"time_to_peak": pandas.Timedelta(hours=1) if has_peak else limit}

if __name__ == "__main__":
    with metacomm.Pool(output="out", workers=1, progress=False) as pool:
        for has_peak in (True, False):
            pool.submit(simulate, has_peak, sys.argv[1] == "1").result()
PYTHON
run_script "${CONTROL:-0}"
require_success "the script"
metacomm export out --highest 1 --by time_to_peak > highest.csv 2> stderr || report_pass "refused: $(tail -n 1 stderr)"
[ "$(sed '1d; s/,.*//' highest.csv)" = 1 ] ||
  report_failure "1 hour ranks above 48 hours: $(metacomm export out 2> /dev/null | sed 1d | xargs)"
report_pass "48 hours rank highest"
