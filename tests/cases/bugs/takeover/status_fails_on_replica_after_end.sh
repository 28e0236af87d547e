#!/bin/bash
# A job with two replicas finishes. The user then asks for the status on each replica's host. The outcome depends on a
# race at the end of the job, so the case runs up to 12 jobs.
# Expected: the state `complete`.
# CONTROL=1 asks before the end of the job.
source "$(dirname "$0")/../../lib/hosts.sh"

compile_held_model
program=("$work_directory/model" 60 1 100)
write_site ssh 127.0.0.{2,3}
for job_index in $(seq 12); do
  output_directory=$work_directory/home/out_$job_index
  hold_units
  start_run 127.0.0.1
  wait_for_takeover_availability 127.0.0.1
  ! is_control || for host in 127.0.0.{2,3}; do
    wait_until $hang_timeout has_host_status $host "status['state'] == 'running'" || report_failure "status fails on $host during the run"
  done
  release_units
  wait_for_exit $hang_timeout
  [ $exit_status = 0 ] || report_setup_error "job $job_index has exit status $exit_status"
  wait_until $hang_timeout has_no_host_processes 127.0.0.{2,3}
  is_control || for host in 127.0.0.{2,3}; do
    has_host_status $host "status['state'] == 'complete'" ||
      report_failure "job $job_index, on $host: $(run_on_host $host metacomm status "$output_directory" 2>&1 | sed "s|$work_directory||g" | head -n 1)"
  done
  ((SECONDS < 70)) || break
done
report_pass "status has worked on both hosts for $job_index jobs"
