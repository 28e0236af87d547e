#!/bin/bash
# A CSV output has the comment "###,2021" between its yearly blocks, where skip and footer cannot omit it.
# Expected: the member fails, and its message names the key comment. With that key, the flows are 1.5 2.5 3.5.
# CONTROL=1 starts the comments with one "#".
source "$(dirname "$0")/../../lib/common.sh"

prefix='###'
[ "${CONTROL:-0}" != 1 ] || prefix='#'
printf '%s,%s\n' 1 1.5 "$prefix" 2021 2 2.5 "$prefix" 2022 3 3.5 > flow.csv
printf '%s\n' x 1 > table.csv
run_member() {
  rm -rf out
  run_job $hang_timeout --workers 1 --table table.csv --output-column "flow=-,column=2$1" --discard-stdout -- sh -c "cat '$PWD/flow.csv' # {x}"
  last_row=$(metacomm export out 2> /dev/null | tail -n 1)
}
run_member ''
if [ "${CONTROL:-0}" != 1 ]; then
  [[ $last_row == 0,failed,*'declare comment=###'* ]] || report_failure "without the key: $last_row"
  run_member ',comment=###'
fi
[[ $last_row == '0,saved,1,1.5 2.5 3.5'* ]] && report_pass "$last_row"
report_failure "exit status $exit_status: $last_row"
