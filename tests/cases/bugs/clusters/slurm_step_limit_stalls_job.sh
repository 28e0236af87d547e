#!/bin/bash
# Each of 40 members calls srun, and the cluster's MaxStepCount is 16; Slurm's default is 40,000 steps for each job.
# CONTROL=1 keeps the default.
# Expected: all members are saved, in as many allocations as that takes.
source "$(dirname "$0")/../../lib/clusters.sh"

[ -n "${CONTROL:-}" ] || eval "$(declare -f start_slurm | sed 's/^ClusterName=test/&\nMaxStepCount=16/')"
start_slurm
write_slurm_sites
echo 'unobserved = { inputs = [], side_effects = false }' >> sites.toml
sed -i 's/nodes = 1/nodes = 1, idle_timeout = "2s"/' sites.toml
write_table 40
metacomm run --quiet --config sites.toml --output out --table table.csv -- srun printf {x} 2> stderr &
wait_for_saved_count out 1

wait_until $hang_timeout has_status out "status['state'] in ('complete', 'failed')"
summary=$(query_status out "status['saved_count'], 'of 40 saved,', status['failed_count'], 'failed, state', status['state']")
has_expected_results 40 && report_pass "$summary"
report_failure "$summary; squeue lists [$(squeue -h -o 'job %i %T for %M')]"
