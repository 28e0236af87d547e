#!/bin/bash
# At a manual site, the origin is lost with its disk during a run. A replica takes over and finishes the job. The user
# starts `metacomm run --job` on the repaired host, and only then the replicas' hosts.
# Expected: status 2, and the saved results once the commands are repeated as its message says.
# CONTROL=1 adds --adopt.
source "$(dirname "$0")/../../lib/manual_origin.sh"

start_run 127.0.0.1 --job "$work_directory/job" "${options[@]}"
origin_pid=$command_pid
is_control || wait_until $hang_timeout test -e disks/127.0.0.1/home/out/run_id.json
start_replica_nodes
wait_for_exit $hang_timeout "$origin_pid"
if ! is_control; then
  [ "$exit_status" = 2 ] && grep -q 'restart the commands on the other hosts' 127.0.0.1.log ||
    report_failure "exit status $exit_status: $(tail -n 1 127.0.0.1.log)"
  for host in 127.0.0.{2,3}; do kill_host $host; restore_host $host; done
  start_replica_nodes
  wait_until $hang_timeout are_replicas_listening || report_setup_error "the replicas do not listen"
  start_run 127.0.0.1 --job "$work_directory/job"
  wait_for_exit $hang_timeout
fi
report_kept_results
