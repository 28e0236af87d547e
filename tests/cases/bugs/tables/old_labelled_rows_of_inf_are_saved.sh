#!/bin/bash
# An earlier run has left rows with a label and inf in an output that a wildcard declares. The model appends to it.
# Expected: no saved result has the old rows.
# CONTROL=1 has NaN in the old rows.
source "$(dirname "$0")/../../lib/common.sh"

mkdir model
marker=inf
[ "${CONTROL:-0}" = 0 ] || marker=NaN
printf '%s\n' gauge,flow "upper,$marker" "lower,$marker" > model/gauge_outlet.csv
printf '%s\n' x 1 2 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --shared-input model:. --output-column 'flow=gauge_*.csv,column=flow' \
  --discard-stdout -- sh -ec 'echo outlet,{x} >> gauge_outlet.csv'
metacomm failures out | grep -q 'appended to the old' && report_pass "the members fail, and name the old file"
((exit_status == 0)) || report_setup_error "exit status $exit_status: $(tail -n 1 stderr)"
metacomm export out > results.csv 2> /dev/null || report_setup_error "export has failed"
grep -qiE 'inf|nan' results.csv && report_failure "exit status 0; old rows are saved: $(tail -n 1 results.csv)"
report_pass "no saved result has the old rows"
