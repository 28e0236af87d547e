#!/bin/bash
# A text output aligns its columns with one or two tabs. The volume of its second row has overflowed to "########".
# The layout with the delimiter tab is refused. The next layout splits at any white space, where the check for an overflow is
# now skipped, so the row is a comment, and the flood's peak is dropped without a message.
# Expected: the flows 1.5 90.5 3.5, or a failure (docs/internals/tables.md: "###" before a tab, in a line with a number, fails).
# CONTROL=1 has no overflow.
source "$(dirname "$0")/../../lib/common.sh"

volume='########'
[ "${CONTROL:-0}" != 1 ] || volume=99999999
printf 'Volume\t\tQ\n12\t\t1.5\n%s\t90.5\n30\t\t3.5\n' "$volume" > flow.txt
printf '%s\n' x 1 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --output-column 'flow=-,column=Q' --discard-stdout -- sh -c "cat '$PWD/flow.txt' # {x}"
last_row=$(metacomm export out 2> /dev/null | tail -n 1)
[[ $last_row == '0,saved,1,1.5 90.5 3.5'* || $last_row == 0,failed,* ]] && report_pass "$last_row"
report_failure "exit status $exit_status: $last_row"
