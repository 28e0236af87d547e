#!/bin/bash
# A host is added to a live job. The job is cancelled later, and the disk of the output directory is lost. The user
# repeats the latest command with --adopt.
# Expected: the job ends with status 0, and keeps its saved results.
# CONTROL=1 adds no host.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

reissue_timeout=20s  # A stalled disk must not move the master while the job is extended.
compile_held_model
program=("$work_directory/model" 1000 1 50)
write_settings
add_ssh_site a 9000 127.0.0.{2..5}
start_run 127.0.0.1
wait_for_takeover_availability 127.0.0.1
if [ -z "${CONTROL:-}" ]; then
  write_settings
  add_ssh_site a 9000 127.0.0.{2..6}
  start_run 127.0.0.1
  wait_for_host_status 127.0.0.1 "status['sites'][0]['worker_count'] == 5"
fi
wait_for_host_status 127.0.0.1 "status['saved_count'] > 200"
steer_job 127.0.0.1 cancel
wait_for_exit $hang_timeout || report_setup_error "run has not exited after cancel"
release_units
run_on_host 127.0.0.1 metacomm export "$output_directory" > saved.csv 2> /dev/null
kill_host 127.0.0.1
mv disks/127.0.0.1 old_disk
restore_host 127.0.0.1

start_run 127.0.0.1 --adopt
wait_for_exit $hang_timeout && [ $exit_status = 0 ] || report_failure "exit status $exit_status: $(tail -n 2 127.0.0.1.log | head -n 1)"
run_on_host 127.0.0.1 metacomm export "$output_directory" > adopted.csv 2> /dev/null
replaced_count=$(grep -cvxFf adopted.csv saved.csv)
((replaced_count == 0)) && report_pass "every saved result was adopted"
report_failure "$replaced_count saved results were replaced"
