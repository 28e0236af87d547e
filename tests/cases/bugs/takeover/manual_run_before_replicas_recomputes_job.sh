#!/bin/bash
# At a manual site, the origin is lost with its disk during a run. A replica takes over and finishes the job. The user
# repeats the original commands, first on the repaired host and then on the replicas' hosts.
# Expected: the output directory gets the saved results.
# CONTROL=1 adds --adopt.
source "$(dirname "$0")/../../lib/manual_origin.sh"

start_node 127.0.0.1 "${options[@]}"
origin_pid=$command_pid
is_control || wait_until 10 test -e disks/127.0.0.1/home/out/run_id.json
start_replica_nodes
wait_for_exit $hang_timeout "$origin_pid"
report_kept_results
