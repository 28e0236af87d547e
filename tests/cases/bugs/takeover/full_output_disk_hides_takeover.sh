#!/bin/bash
# Another program keeps the disk of the output directory full. A replica takes over and finishes the job. The space is
# then freed.
# Expected: once there is space, `run` ends: with status 0 and every result in the output directory, or with status 3.
# CONTROL=1 leaves the disk alone.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

row_count=150
write_settings
add_ssh_site a 9000 127.0.0.{2,3}
member_seconds=0.1 write_table $row_count
hold_rows 100
mount -t tmpfs -o size=16m none disks/127.0.0.1/home || report_setup_error "cannot mount a tmpfs"
start_run 127.0.0.1 "${table_options[@]}"
wait_for_takeover_availability 127.0.0.1
fill_disk() { while [ ! -e stop_filling ]; do cat /dev/zero >> disks/127.0.0.1/home/filler; sleep 0.02; done 2> /dev/null; }
[ -n "${CONTROL:-}" ] || fill_disk &
release_units
is_finished() { has_exited $command_pid || has_host_status 127.0.0.3 "status['saved_count'] == $row_count"; }
wait_until $hang_timeout is_finished
wait_until 12 has_exited $command_pid
touch stop_filling
sleep 0.5
rm -f disks/127.0.0.1/home/filler
wait_for_exit $hang_timeout ||
  report_failure "run has not ended after the space was freed: $(query_host_status 127.0.0.1 "status['state'], status['message']")"
saved_count=$(run_on_host 127.0.0.1 metacomm export "$output_directory" 2> /dev/null | grep -c '^[0-9]*,saved')
summary="exit status $exit_status, and the output directory has $saved_count of $row_count results"
[ $exit_status = 3 ] || ((saved_count == row_count)) && report_pass "$summary"
report_failure "$summary"
