#!/bin/bash
# The table lies in the staged model directory. The user appends a row to the running job, and the editor leaves
# table.csv~ there. The master's host is lost, and a replica's host takes over. On the returned host, the same command
# is refused as "another program": the live append left the backup out of the job's definition, and this one includes it.
# Expected: repeating the command reattaches, and copies the results with exit status 0 (docs/takeover.md).
# CONTROL=1 leaves no backup of the table.
source "$(dirname "$0")/../../lib/origin_host.sh"

reissue_timeout=20s  # A stalled disk must not move the master while the job is extended.
write_ssh_site
mkdir model
echo terrain > model/terrain.txt
printf '%s\n' x 1 2 3 > model/table.csv
# The observer ignores paths below /proc.
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out "$@" \
    --shared-input "$work_directory/model:." --table "$work_directory/model/table.csv" -- \
    sh -c "while test {x} -gt 2 -a -e /proc/$$/cwd/hold; do sleep 0.1; done; printf %s {x}"
}
# shellcheck disable=SC2317 # wait_until calls it.
has_taken_over() {
  run_on_host 127.0.0.2 metacomm status "$work_directory/home/out" --json | grep -Eq '"master_host": *"127.0.0.[23]"'
}

touch hold
run_table 2> run.log &
wait_for_origin_status out "status['saved_count'] >= 2 and status['takeover']['is_available']"
[ -n "${CONTROL:-}" ] || cp model/table.csv model/table.csv~
echo 4 >> model/table.csv
run_table --append 2> append.log &
wait_for_origin_status out "status['unit_count'] == 4"
kill_host 127.0.0.1
wait_until $hang_timeout has_taken_over || report_setup_error "no replica has taken over"
restore_host 127.0.0.1

run_table --append 2> resume.log &
run_pid=$!
wait_until $hang_timeout test -s resume.log
rm hold
wait "$run_pid"
exit_status=$?
row_count=$(run_on_origin metacomm export out 2> /dev/null | grep -c ,saved,)
summary="the repeated command has exit status $exit_status, and ./out exports $row_count of 4 results"
((exit_status == 0 && row_count == 4)) && report_pass "$summary"
report_failure "$summary: $(tail -n 1 resume.log)"
