#!/bin/bash
# As tables/header_with_gauge_number_is_refused, but the staged file has a title above the header "flow,inf". The name of
# the infiltration is taken for an old value, as "Na" is, since it is not on the first line.
# Expected: exit status 0, as in 0.3.0.
# CONTROL=1 names that column "infiltration".
source "$(dirname "$0")/../../lib/common.sh"

mkdir model
name=inf
[ "${CONTROL:-0}" != 1 ] || name=infiltration
printf '%s\n' 'Water balance' "flow,$name" > model/gauge_outlet.csv
printf '%s\n' x 1 2 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --shared-input model:. --output-column 'flow=gauge_*.csv,column=flow' \
  --discard-stdout -- sh -ec 'for path in gauge_*.csv; do echo {x},0 >> "$path"; done'
correct_count=$(count_saved_rows out "\$4 == \$3")
((exit_status == 0 && correct_count == 2)) && report_pass "both results are correct"
report_failure "exit status $exit_status: $(metacomm export out 2> /dev/null | tail -n 1)"
