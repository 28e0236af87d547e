#!/bin/bash
# The table is in the staged model directory. While the job runs, the user adds a row with an editor that leaves
# table.csv~ there, and repeats the command with --append. That is refused for "other versions of its files", without
# the file's name. A command without new rows ignores the same file.
# Expected: the running job takes the row.
# CONTROL=1 leaves no backup file.
source "$(dirname "$0")/../../lib/common.sh"

mkdir model
printf '%s\n' x 1 2 > model/table.csv
echo 5 > model/factor.txt
run_table() {
  exec metacomm run --quiet --output out --workers 1 --table model/table.csv --shared-input model:. "$@" -- \
    sh -c 'test {x} = 1 || sleep 1000; cat factor.txt'
}
run_table 2> first.log &
wait_for_saved_count out 1

[ -n "${CONTROL:-}" ] || cp model/table.csv model/table.csv~
echo 3 >> model/table.csv
run_table --append 2> second.log &
second_pid=$!
has_three_units() { has_status out "status['unit_count'] == 3"; }
has_outcome() { has_three_units || ! kill -0 $second_pid 2> /dev/null; }
wait_until $hang_timeout has_outcome
has_three_units && report_pass "the job has 3 units"
report_failure "the job has 2 units: $(head -n 1 second.log | cut -c 1-130)"
