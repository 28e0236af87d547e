#!/bin/bash
# A Slurm site asks for one of the cluster's two nodes, with idle_timeout = "2s". The user excludes the node that it
# got. CONTROL=1 pauses the job instead, which also leaves the allocation without work.
# Expected: the allocation, on which nothing may run, is released.
source "$(dirname "$0")/../../lib/clusters.sh"

has_released_job() { ! squeue -h -o %i --states=RUNNING | grep -qx "$1"; }

start_slurm
write_slurm_sites
sed -i 's/nodes = 1/nodes = 1, idle_timeout = "2s"/' sites.toml
write_table 10000
metacomm run --quiet --config sites.toml --output out --table table.csv -- sleep 0.1 2> stderr &
wait_for_saved_count out 1
read -r job_id node < <(squeue -h -o '%i %N')
if [ -n "${CONTROL:-}" ]; then metacomm pause out; else metacomm exclude out "$node"; fi > steering.log 2>&1 ||
  report_setup_error "the steering command failed: $(tail -n 1 steering.log)"

sleep 3
saved_count=$(query_status out "status['saved_count']")
wait_until $hang_timeout has_released_job "$job_id" && report_pass "job $job_id on $node was released"
report_failure "$hang_timeout s after $node was excluded, squeue lists [$(squeue -h -o 'job %i %T on %N')]; saved_count went from" \
  "$saved_count to $(query_status out "status['saved_count'], 'and the state is', status['state']")"
