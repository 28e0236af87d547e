#!/bin/bash
# `metacomm run` is given in a batch job that has both nodes of the cluster. Its Slurm site has workers = "auto".
# CONTROL=1 sets workers = 4 instead.
# Expected: the members run in the batch job, and no other Slurm job is submitted.
source "$(dirname "$0")/../../lib/clusters.sh"

start_slurm
write_slurm_sites
workers='"auto"'
[ -z "${CONTROL:-}" ] || workers=4
sed -i "s/^workers = 2/workers = $workers/; s/^slurm = .*/slurm = { nodes = 2 }/" sites.toml
write_table 8
cat > batch.sh <<'SCRIPT'
#!/bin/sh
metacomm run --quiet --config sites.toml --output out --table table.csv -- printf {x}
echo $? > exit_status
SCRIPT
sbatch --quiet --nodes=2 --exclusive --time=10 --output=batch.log batch.sh || report_setup_error "sbatch failed"
wait_until $hang_timeout test -d out || report_setup_error "the batch job did not start"
wait_until $hang_timeout test -s exit_status

job_list=$(squeue -h --states=all -o '%i %T %r' | paste -sd ,)
summary="workers = $workers: $(count_saved_rows out) of 8 members saved; Slurm jobs: $job_list"
[ "$(cat exit_status 2> /dev/null)" = 0 ] && [[ $job_list != *,* ]] && has_expected_results 8 && report_pass "$summary"
report_failure "$summary"
