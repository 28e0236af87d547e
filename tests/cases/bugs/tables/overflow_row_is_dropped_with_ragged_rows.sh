#!/bin/bash
# A CSV output is declared with ragged=yes, since it ends with a row of totals. The volume of its second row has
# overflowed to "####". With ragged=yes that row is now a comment, so the flood's peak is dropped without a message.
# Expected: the flows 1.5 90.5 3.5 95.5, or a failure.
# CONTROL=1 has no overflow.
source "$(dirname "$0")/../../lib/common.sh"

volume='####'
[ "${CONTROL:-0}" != 1 ] || volume=9999
printf '%s\n' 12,1.5 "$volume,90.5" 30,3.5 Total,95.5 > flow.csv
printf '%s\n' x 1 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --output-column 'flow=-,column=2,ragged=yes' --discard-stdout -- sh -c "cat '$PWD/flow.csv' # {x}"
last_row=$(metacomm export out 2> /dev/null | tail -n 1)
[[ $last_row == '0,saved,1,1.5 90.5 3.5'* || $last_row == 0,failed,* ]] && report_pass "$last_row"
report_failure "exit status $exit_status: $last_row"
