#!/bin/bash
# A value of an output with one column has overflowed to "####". That row is dropped as a comment, so later values shift.
# Expected: a failure that names the key for a comment; with that key, the flows 1 and 3.
# CONTROL=1 has a comma and a second column.
source "$(dirname "$0")/../../lib/common.sh"

printf 'Q\n1.0\n####\n3.0\n' > flow.txt
[ "${CONTROL:-0}" != 1 ] || sed -i 's/$/,7/' flow.txt
printf '%s\n' x 1 > table.csv
run_member() {
  run_job "$hang_timeout" --workers 1 --table table.csv --output-column "flow=-,column=Q$1" --discard-stdout -- sh -c "cat '$PWD/flow.txt' # {x}"
  last_row=$(metacomm export out 2> /dev/null | tail -n 1)
}
run_member ''
[[ $last_row == 0,failed,*'declare comment=####'* ]] || report_failure "without the key: $last_row"
run_member ',comment=####'
[[ $last_row == '0,saved,1,1 3'* ]] && report_pass "$last_row"
report_failure "with the key: $last_row"
