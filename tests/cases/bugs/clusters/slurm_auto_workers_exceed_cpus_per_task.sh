#!/bin/bash
# A Slurm site has workers = "auto" and --cpus-per-task=2, on a cluster that does not bind tasks to processors, which is
# Slurm's default (TaskPlugin=task/none). CONTROL=1 sets workers = 2 instead.
# Expected: two workers.
source "$(dirname "$0")/../../lib/clusters.sh"

processors=$("$python" -c 'import os; print(*sorted(os.sched_getaffinity(0))[:8], sep=",")')
taskset -pc "$processors" $$ > /dev/null || report_setup_error "taskset failed"
(($(nproc) >= 4)) || report_setup_error "the case needs four processors"
eval "$(declare -f start_slurm | sed "s/CPUs=2/CPUs=$(nproc)/")"
start_slurm
write_slurm_sites
sed -i 's/"--time=10"/&, "--cpus-per-task=2"/' sites.toml
[ -n "${CONTROL:-}" ] || sed -i 's/^workers = 2/workers = "auto"/' sites.toml
write_table 32
run_job $hang_timeout --config sites.toml --table table.csv -- sh -c 'sleep 0.5; printf $METACOMM_RANK'
[ $exit_status = 0 ] || report_setup_error "the run has exit status $exit_status: $(tail -n 1 stderr)"

worker_count=$(metacomm export out 2> /dev/null | awk -F, '$2 == "saved" { print $4 }' | sort -u | wc -l)
summary="$worker_count workers ran in an allocation of $(squeue -h --states=all -o %C) of the node's $(nproc) processors"
((worker_count <= 2)) && report_pass "$summary"
report_failure "$summary"
