#!/bin/bash
# Rows with --input files are appended twice, and the origin is lost while the replicas copy the second ones' files.
# Expected: a replica completes the rows that the job has accepted, with the right inputs.
# CONTROL=1 leaves out the second append.
source "$(dirname "$0")/../../lib/hosts.sh"

reissue_timeout=20s  # A stalled disk must not move the master while the job is extended.
origin_home=disks/127.0.0.1/home
mkdir $origin_home/rain
for x in $(seq 150); do head -c "$x" /dev/zero > "$origin_home/rain/$x.txt"; done
for x in $(seq 151 170); do head -c 5000000 /dev/urandom > "$origin_home/rain/$x.txt"; done
{ echo x; seq 140; } > $origin_home/table.csv
hold_units
program=(sh -c "$(format_hold_loop '{x} -gt 100')"'; sleep 0.2; test "$(wc -c < rain.txt)" = $(({x} > 150 ? 5000000 : {x}))')
options=(--table table.csv --input 'rain/{x}.txt:rain.txt' --append)
write_site ssh 127.0.0.{2,3}
start_run 127.0.0.1 "${options[@]}"
wait_for_takeover_availability 127.0.0.1
run_on_host 127.0.0.1 metacomm pause "$output_directory" > /dev/null || report_setup_error "pause failed"
release_units
seq 141 150 >> $origin_home/table.csv
start_run 127.0.0.1 "${options[@]}"
wait_for_host_status 127.0.0.1 "status['unit_count'] == 150"
sleep 2 # The replicas check the new table.
wait_for_takeover_availability 127.0.0.1
if ! is_control; then
  seq 151 170 >> $origin_home/table.csv
  touch before_append
  start_run 127.0.0.1 "${options[@]}"
  has_new_table() { [ -n "$(find disks/127.0.0.3 -name table.bin -newer before_append 2> /dev/null)" ]; }
  wait_until $hang_timeout has_new_table || report_setup_error "the replica has not received the table"
fi
kill_host 127.0.0.1
wait_until $hang_timeout has_host_status 127.0.0.3 "status['master_host'] != '127.0.0.1' and status['state'] == 'paused'" ||
  report_failure "no replica has taken over"
run_on_host 127.0.0.3 metacomm resume "$output_directory" > /dev/null
wait_until $hang_timeout has_host_status 127.0.0.3 "status['state'] == 'complete' and status['saved_count'] in (150, 170)" &&
  report_pass "a replica has completed $(query_host_status 127.0.0.3 "status['saved_count']") rows"
report_failure "not complete: $(query_host_status 127.0.0.3 "status['state'], status['message']")"
