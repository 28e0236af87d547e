#!/bin/bash
# Promise: a table may have 100 kB cells; I4, placeholders expand in arguments and in `sh -c SCRIPT`.
# Expected: a table run completes if an argument with a placeholder has more than 255 bytes.
# CONTROL=1 uses arguments of under 255 bytes.
source "$(dirname "$0")/../../lib/common.sh"

term_count=$([ -n "${CONTROL:-}" ] && echo 40 || echo 75)
findings=""
check_run() {
  [ $exit_status = 0 ] && [ "$(count_saved_rows out)" = 3 ] ||
    findings+="$1: exit status $exit_status ($(head -n 1 stderr | cut -c 1-70)); "
}

series=$(printf '1.5_%.0s' $(seq $term_count))
printf 'scale,series\n1,a%s\n2,b%s\n5,c%s\n' "$series" "$series" "$series" > long_cells.csv
run_job $hang_timeout --workers 2 --table long_cells.csv -- echo {scale} {series}
check_run "a cell of $((${#series} + 1)) bytes"

printf 'scale\n1\n2\n5\n' > short_cells.csv
script="echo \$(({scale}$(printf ' + 1%.0s' $(seq $term_count))))"
run_job $hang_timeout --workers 2 --table short_cells.csv -- sh -c "$script"
check_run "a script of ${#script} bytes"

[ -z "$findings" ] || report_failure "$findings"
report_pass "both runs saved 3 of 3 members"
