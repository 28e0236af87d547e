#!/bin/bash
# An earlier run has left only rows of NaN in an output that a wildcard declares. The model appends to it.
# Expected: no saved result has the old rows.
# CONTROL=1 has old rows of numbers.
source "$(dirname "$0")/../../lib/common.sh"

mkdir model
value=NaN
[ -z "${CONTROL:-}" ] || value=50
printf '%s\n' flow $value $value > model/gauge_outlet.csv
printf '%s\n' x 1 2 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --shared-input model:. --output-column 'flow=gauge_*.csv,column=flow' \
  --discard-stdout -- sh -ec 'echo {x} >> gauge_outlet.csv'
metacomm failures out | grep -q 'appended to the old' && report_pass "the members fail, and name the old file"
report_failure "exit status $exit_status: $(metacomm export out 2> /dev/null | tail -n 1)"
