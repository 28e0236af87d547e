#!/bin/bash
# At a manual site, the origin is lost with its disk during a run. A replica takes over and finishes the job. The user
# repeats the original commands, first on the replicas' hosts and then on the repaired host.
# Expected: the output directory gets the saved results.
# CONTROL=1 adds --adopt.
source "$(dirname "$0")/../../lib/manual_origin.sh"

start_replica_nodes
wait_until $hang_timeout are_replicas_listening || report_setup_error "the replicas do not listen"
start_node 127.0.0.1 "${options[@]}"
wait_for_exit $hang_timeout
report_kept_results
