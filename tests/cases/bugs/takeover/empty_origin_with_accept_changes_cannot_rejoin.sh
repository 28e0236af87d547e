#!/bin/bash
# Promise (docs/takeover.md, docs/internals/launcher.md): after a reboot, the original command makes the host of the
# output directory follow the running job; "the directory may be empty".
# Trigger: the job was resumed with another argument and --accept-changes. The origin is lost, a replica takes over, and
# the origin returns with a new disk. The user repeats the command of the running job there.
# Expected: the command reattaches, has exit status 0, and the output directory gets every result.
# Likely cause: RestoreRun (run_restoration.cc) refuses `accepts_changes` also if `latest->is_live`, although a running
# job keeps its revision.
# CONTROL=1 omits --accept-changes from the last command.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

compile_held_model
write_settings
add_ssh_site a 9000 127.0.0.{2..4}
program=("$work_directory/model" 600 1 50)
start_run 127.0.0.1
wait_for_takeover_availability 127.0.0.1
steer_job 127.0.0.1 cancel
wait_for_exit $hang_timeout || report_setup_error "the cancelled command has not exited"

program=("$work_directory/model" 600 2 50)
start_run 127.0.0.1 --accept-changes
wait_until $hang_timeout grep -q 'continuing as revision 2' 127.0.0.1.log || report_setup_error "revision 2 has not begun"
wait_for_takeover_availability 127.0.0.1
steer_job 127.0.0.1 pause  # So that the job is still running when the origin returns.
release_units
kill_host 127.0.0.1
wait_for_host_status 127.0.0.3 "status['master_host'] != '127.0.0.1' and status['takeover']['is_available']"
mv disks/127.0.0.1 old_disk
restore_host 127.0.0.1
: > 127.0.0.1.log
start_run 127.0.0.1 $([ -n "${CONTROL:-}" ] || echo --accept-changes)
has_answer() { has_exited $command_pid || grep -q reattached 127.0.0.1.log; }
wait_until $hang_timeout has_answer
steer_job 127.0.0.3 resume
wait_for_exit $hang_timeout
saved_count=$(run_on_host 127.0.0.1 metacomm export "$output_directory" 2> /dev/null | grep -c ',saved,')
[ "$exit_status $saved_count" = "0 600" ] && report_pass "exit status 0, with 600 results"
report_failure "exit status $exit_status, with $saved_count of 600 results: $(tail -n 1 127.0.0.1.log | sed "s|$work_directory||")"
