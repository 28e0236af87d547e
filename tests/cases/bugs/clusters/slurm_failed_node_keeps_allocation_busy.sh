#!/bin/bash
# One node of a two-node allocation fails while it computes. Later the job is paused, with idle_timeout = "2s". With
# CONTROL=1, no node fails.
# Expected: the allocation is released.
source "$(dirname "$0")/../../lib/clusters.sh"

# Prints the ids of the slurmd, the slurmstepd and the task's processes on node2.
list_node_processes() {
  local pid
  cat slurm/node2.pid
  # One grep for all processes, so that no listed id is reused before it is killed.
  for pid in $(grep -lsxzF "SLURM_CONF=$SLURM_CONF" /proc/[0-9]*/environ | cut -d/ -f3); do
    grep -qsxz SLURMD_NODENAME=node2 "/proc/$pid/environ" || continue
    echo "$pid"
    ! grep -qsxz allocation-task "/proc/$pid/cmdline" || ps -o ppid= -p "$pid"
  done
}

start_slurm
write_slurm_sites
sed -i 's/nodes = 1/nodes = 2, idle_timeout = "2s"/; 1i reissue_timeout = "5s"' sites.toml
write_table 10000
metacomm run --quiet --config sites.toml --output out --table table.csv -- sleep 0.2 2> stderr &
wait_for_saved_count out 10
# One node can save those results before the other one's worker has started.
wait_until $hang_timeout has_status out "status['sites'][1]['running_count'] == 2" || report_setup_error "fewer than 2 members run"
if [ -z "${CONTROL:-}" ]; then
  pids=$(list_node_processes)
  kill -STOP $pids 2> /dev/null
  kill -KILL $pids 2> /dev/null
  scontrol update NodeName=node2 State=DOWN Reason=failure || report_setup_error "scontrol failed"
  wait_until $hang_timeout has_status out "status['worker_death_count'] == 1" || report_setup_error "no worker has died"
fi
metacomm pause out > /dev/null || report_setup_error "pause failed"

wait_until $hang_timeout has_no_slurm_jobs && report_pass "the allocation was released"
report_failure "$hang_timeout s after the pause, $(query_status out "status['running_count']") members run," \
  "and squeue lists [$(squeue -h -o 'job %i %T on %N')]"
