#!/bin/bash
# slurm.options has --export=NONE, which some clusters prescribe. CONTROL=1 leaves it out.
# Expected: the job runs, or the configuration is refused with the name of the option before any allocation is requested.
source "$(dirname "$0")/../../lib/clusters.sh"

start_slurm
write_slurm_sites
[ -n "${CONTROL:-}" ] || sed -i 's/"--time=10"/&, "--export=NONE"/' sites.toml
write_table 4
run_job $hang_timeout --config sites.toml --table table.csv -- /usr/bin/printf {x}

allocation_count=$(squeue -h --states=all -o %i | wc -l)
summary="exit status $exit_status after $allocation_count allocations: $(tail -n 1 stderr)"
((exit_status == 0)) && has_expected_results 4 && report_pass "$summary"
((exit_status == 2 && allocation_count == 0)) && grep -q -e --export stderr && report_pass "$summary"
report_failure "$summary"
