#!/bin/bash
# The partition's time limit is 999 days, and the site asks for no --time, so that its job gets that limit. CONTROL=1
# makes the limit 300 days.
# Expected: the 20 members of 0.2 s are saved in one allocation.
source "$(dirname "$0")/../../lib/clusters.sh"

start_slurm
time_limit=999-00:00:00
[ -z "${CONTROL:-}" ] || time_limit=300-00:00:00
scontrol update PartitionName=batch MaxTime=$time_limit || report_setup_error "scontrol did not set MaxTime"
write_slurm_sites
sed -i 's/, options = \["--time=10"\]//' sites.toml
write_table 20
run_job $hang_timeout --config sites.toml --table table.csv -- sh -c 'sleep 0.2; printf {x}'

allocation_count=$(squeue -h --states=all -o %i | wc -l)
summary="MaxTime=$time_limit: exit status $exit_status after $elapsed_ms ms, $(count_saved_rows out) of 20 members saved"
summary+=", $allocation_count allocations"
((exit_status == 0 && allocation_count == 1)) && has_expected_results 20 && report_pass "$summary"
report_failure "$summary"
