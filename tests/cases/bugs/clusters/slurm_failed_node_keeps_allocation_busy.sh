#!/bin/bash
# One node of a two-node allocation fails while it computes. Later the job is paused, with idle_timeout = "2s". With
# CONTROL=1, no node fails.
# Expected: the allocation is released.
source "$(dirname "$0")/../../lib/clusters.sh"

# Prints the ids of the slurmd, the slurmstepd and the task's processes on node2.
list_node_processes() {
  local path
  cat slurm/node2.pid
  for path in /proc/[0-9]*; do
    grep -qsxzF "SLURM_CONF=$SLURM_CONF" "$path/environ" && grep -qsxz SLURMD_NODENAME=node2 "$path/environ" || continue
    echo "${path#/proc/}"
    ! grep -qsxz allocation-task "$path/cmdline" || ps -o ppid= -p "${path#/proc/}"
  done
}

start_slurm
write_slurm_sites
sed -i 's/nodes = 1/nodes = 2, idle_timeout = "2s"/; 1i reissue_timeout = "5s"' sites.toml
write_table 10000
metacomm run --quiet --config sites.toml --output out --table table.csv -- sleep 0.2 2> stderr &
wait_for_saved_count out 10
if [ -z "${CONTROL:-}" ]; then
  pids=$(list_node_processes)
  kill -STOP $pids 2> /dev/null
  kill -KILL $pids 2> /dev/null
  scontrol update NodeName=node2 State=DOWN Reason=failure || report_setup_error "scontrol failed"
  wait_until 30 has_status out "status['worker_death_count'] == 1" || report_setup_error "no worker has died"
fi
metacomm pause out > /dev/null || report_setup_error "pause failed"

wait_until 45 has_no_slurm_jobs && report_pass "the allocation was released"
report_failure "45 s after the pause, $(query_status out "status['running_count']") members run," \
  "and squeue lists [$(squeue -h -o 'job %i %T on %N')]"
