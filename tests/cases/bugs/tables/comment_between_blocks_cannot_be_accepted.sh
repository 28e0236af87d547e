#!/bin/bash
# A CSV output has the comment "###,2021" between its yearly blocks. The member fails, which is documented, but
# ragged=yes no longer accepts the comment, and the keys that the message names, skip and footer, cannot omit a line between rows.
# Expected: the flows 1.5 2.5 3.5 with some declaration, as in 0.3.0.
# CONTROL=1 starts the comments with one "#".
# Expected failure: open
source "$(dirname "$0")/../../lib/common.sh"

prefix='###'
[ "${CONTROL:-0}" != 1 ] || prefix='#'
printf '%s,%s\n' 1 1.5 "$prefix" 2021 2 2.5 "$prefix" 2022 3 3.5 > flow.csv
printf '%s\n' x 1 > table.csv
for keys in '' ,ragged=yes; do
  run_job 10 --workers 1 --table table.csv --output-column "flow=-,column=2$keys" --discard-stdout -- sh -c "cat '$PWD/flow.csv' # {x}"
  last_row=$(metacomm export out 2> /dev/null | tail -n 1)
  [[ $last_row == '0,saved,1,1.5 2.5 3.5'* ]] && report_pass "with column=2$keys: $last_row"
done
report_failure "exit status $exit_status: $last_row"
