#!/bin/bash
# The first column is two characters wide, and overflows to "##" after row 99. Those rows are dropped as comments.
# Expected: the flows 1.5 and 90.5, or a failure.
# CONTROL=1 has a column of three characters.
source "$(dirname "$0")/../../lib/common.sh"

overflow="##"
[ "${CONTROL:-0}" != 1 ] || overflow="###"
printf 'day,Q\n99,1.5\n%s,90.5\n' "$overflow" > flow.txt
printf '%s\n' x 1 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --output-column 'flow=-,column=Q' --discard-stdout -- sh -c "cat '$PWD/flow.txt' # {x}"
last_row=$(metacomm export out 2> /dev/null | tail -n 1)
[[ $last_row == "0,saved,1,1.5 90.5"* || $last_row == 0,failed,* ]] && report_pass "$last_row"
report_failure "exit status $exit_status: $last_row"
