#!/bin/bash
# A table with spaces between its cells ends with the comment "##<TAB>finished after 12 steps". A tab follows the "##", and
# one word is a number, so the line passes for an overflow, although it has five cells, and the rows have two.
# Expected: the flows 1.5 2.5.
# CONTROL=1 has a space instead of the tab.
source "$(dirname "$0")/../../lib/common.sh"

separator=$'\t'
[ "${CONTROL:-0}" != 1 ] || separator=' '
printf '%s\n' '1 1.5' '2 2.5' "##${separator}finished after 12 steps" > flow.txt
printf '%s\n' x 1 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --output-column 'flow=-,column=2' --discard-stdout -- sh -c "cat '$PWD/flow.txt' # {x}"
last_row=$(metacomm export out 2> /dev/null | tail -n 1)
[[ $last_row == '0,saved,1,1.5 2.5'* ]] && report_pass "$last_row"
report_failure "exit status $exit_status: $last_row"
