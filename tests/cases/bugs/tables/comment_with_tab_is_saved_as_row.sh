#!/bin/bash
# A tab-separated output has the comment "###<tab>2021" between two years. It is taken for a row whose first cell has
# overflowed, and 2021 is saved as a flow. Only the first row is refused as ambiguous.
# Expected: the flows 1.5 and 2.5, as in 0.3.0, or a failure.
# CONTROL=1 starts the comment with one "#".
source "$(dirname "$0")/../../lib/common.sh"

prefix="###"
[ "${CONTROL:-0}" != 1 ] || prefix="#"
printf 'day\tQ\n365\t1.5\n%s\t2021\n1\t2.5\n' "$prefix" > flow.txt
printf '%s\n' x 1 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --output-column 'flow=-,column=Q' --discard-stdout -- sh -c "cat '$PWD/flow.txt' # {x}"
last_row=$(metacomm export out 2> /dev/null | tail -n 1)
[[ $last_row == "0,saved,1,1.5 2.5"* || $last_row == 0,failed,* ]] && report_pass "$last_row"
report_failure "exit status $exit_status: $last_row"
