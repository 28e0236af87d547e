#!/bin/bash
# A CSV output quotes its labels, and one label is "###". The cell is quoted, so the row is no comment, and the selected column is
# intact. The check for an overflow now examines the unquoted cell and fails the member, also with ragged=yes.
# Expected: the flows 1.5 90.5 3.5.
# CONTROL=1 has the label "#2".
source "$(dirname "$0")/../../lib/common.sh"

label='###'
[ "${CONTROL:-0}" != 1 ] || label='#2'
printf '"gauge","Q"\n"A",1.5\n"%s",90.5\n"C",3.5\n' "$label" > flow.csv
printf '%s\n' x 1 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --output-column 'flow=-,column=Q' --discard-stdout -- sh -c "cat '$PWD/flow.csv' # {x}"
last_row=$(metacomm export out 2> /dev/null | tail -n 1)
[[ $last_row == '0,saved,1,1.5 90.5 3.5'* ]] && report_pass "$last_row"
report_failure "exit status $exit_status: $last_row"
