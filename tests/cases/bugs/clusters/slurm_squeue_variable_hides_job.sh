#!/bin/bash
# The user's environment has SQUEUE_PARTITION=debug, and the site's request for the partition batch exceeds that one's
# time limit. CONTROL=1 leaves the variable out.
# Expected: the event allocation_blocked, with the reason PartitionTimeLimit.
source "$(dirname "$0")/../../lib/clusters.sh"

start_slurm
scontrol create PartitionName=debug Nodes=node2 && scontrol update PartitionName=batch MaxTime=5 ||
  report_setup_error "scontrol failed"
write_slurm_sites
sed -i "1i notify = [\"sh\", \"-c\", \"cat >> $PWD/events\"]" sites.toml
write_table 4
variables=(SQUEUE_PARTITION=debug)
[ -z "${CONTROL:-}" ] || variables=()
env "${variables[@]}" metacomm run --quiet --config sites.toml --output out --table table.csv -- printf {x} 2> stderr &

wait_until $hang_timeout grep -qs allocation_blocked events && report_pass "the event allocation_blocked was sent"
report_failure "after $hang_timeout s, squeue lists [$(squeue -h -o 'job %i %T %r')], but there is no allocation_blocked, and" \
  "slurm_reason is $(query_status out "repr(status['sites'][1].get('slurm_reason'))")"
