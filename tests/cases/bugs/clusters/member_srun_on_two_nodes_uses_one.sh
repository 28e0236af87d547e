#!/bin/bash
# Promise: a member may call srun on its own node (docs/batch-systems.md). A request for more must then fail, or be honoured.
# Trigger: a member calls `srun --nodes=2` in an allocation of two nodes. Both tasks run on the member's node, without a
# message and with status 0, so a model that needs the memory of two nodes gets that of one.
# Likely cause: SLURM_HOSTFILE, which the worker sets, overrides --nodes. With CONTROL=1, the member unsets it.
source "$(dirname "$0")/../../lib/clusters.sh"
start_slurm
write_slurm_sites
echo 'unobserved = { inputs = [], side_effects = false }' >> sites.toml
sed -i 's/nodes = 1/nodes = 2/; s/^workers = 2/&\ncores_per_worker = 2/; 1i max_attempts = 1' sites.toml
write_table 1
run_job $hang_timeout --config sites.toml --table table.csv -- \
  sh -c "${CONTROL:+unset SLURM_HOSTFILE;} srun --nodes=2 --ntasks=2 printenv SLURMD_NODENAME 2>&1"
[ $exit_status != 1 ] || report_pass "the request is refused"
[ $exit_status = 0 ] || report_setup_error "the run has status $exit_status: $(tail -n 1 stderr)"
nodes=$(metacomm export out 2> /dev/null | grep -o 'node[12]' | sort | xargs)
[ "$nodes" = "node1 node2" ] || report_failure "the member is saved, and its tasks ran on [$nodes]"
report_pass "the tasks ran on [$nodes]"
