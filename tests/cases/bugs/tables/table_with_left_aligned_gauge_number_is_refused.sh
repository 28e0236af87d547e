#!/bin/bash
# As tables/table_with_two_label_columns_is_refused, with "%-10s %-8s %8s %8s" for a date, a USGS gauge number and two
# values. No name or value has a space. Only a label that starts with a letter may be left-aligned after the first column, so
# the member fails with "names and values with spaces". So does one with a date in the second column.
# Expected: that message names delimiter=space. With that key, the flow is 12.5.
# CONTROL=1 has the gauge's name instead of its number.
source "$(dirname "$0")/../../lib/common.sh"

gauge=07154500
[ "${CONTROL:-0}" != 1 ] || gauge=Cimarron
printf '%-10s %-8s %8s %8s\n' Date Gauge Flow Velocity 2020-05-01 "$gauge" 12.50 1.50 > flow.txt
printf '%s\n' x 1 > table.csv
run_member() {
  rm -rf out
  run_job $hang_timeout --workers 1 --table table.csv --output-column "flow=-,column=Flow$1" --discard-stdout -- sh -c "cat '$PWD/flow.txt' # {x}"
  last_row=$(metacomm export out 2> /dev/null | tail -n 1)
}
run_member ''
if [ "${CONTROL:-0}" != 1 ]; then
  [[ $last_row == 0,failed,*'declare delimiter=space'* ]] || report_failure "without the key: $last_row"
  run_member ,delimiter=space
fi
[[ $last_row == 0,saved,1,12.5* ]] && report_pass "$last_row"
report_failure "exit status $exit_status: $last_row"
