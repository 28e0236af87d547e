#!/bin/bash
# The table lies in a staged directory, and each edit leaves a backup under a new name (table.csv.~1~, or a date). The
# first live --append ignores the backup, because it equals the running table. The second is refused for that same
# file, which the running job still lacks, and which no longer equals its table.
# Expected: both appends are accepted.
# CONTROL=1 has one name for all backups.
source "$(dirname "$0")/../../lib/common.sh"

mkdir model
printf '%s\n' x 1 > model/table.csv
run_table() { exec metacomm run --quiet --output out --workers 1 --table model/table.csv --shared-input model:. "$@" -- sleep 1000; }
run_table 2> first.log &
wait_until $hang_timeout has_status out "status['running_count'] == 1" || report_setup_error "no member has started"
has_rows() { has_status out "status['unit_count'] == $row_count"; }
# shellcheck disable=SC2317 # wait_until calls it.
has_outcome() { has_rows || ! kill -0 "$append_pid" 2> /dev/null; }
for row_count in 2 3; do
  suffix=.~$row_count~
  [ -z "${CONTROL:-}" ] || suffix='~'
  cp model/table.csv "model/table.csv$suffix"
  echo $row_count >> model/table.csv
  run_table --append 2> append.log &
  append_pid=$!
  wait_until $hang_timeout has_outcome
  has_rows || report_failure "row $row_count is not appended: $(head -n 1 append.log | cut -c 1-170)"
done
report_pass "both rows are appended"
