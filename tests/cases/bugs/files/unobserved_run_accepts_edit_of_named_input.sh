#!/bin/bash
# On the system calls of Linux 3.10, a data file that the command names is edited during the run.
# Expected: every result has the first version's value, or the job has a nonzero status.
# CONTROL=1 has a current kernel.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir data
write_blocking_model 'printf $(($(cat "$2") * $1))'
write_old_kernel_site 2
sed -i '1i order = "id"' sites.toml
write_table 60
echo 10 > data/scale.txt
start_job --config sites.toml --table table.csv -- sh model.sh {x} "$PWD/data/scale.txt"
wait_for_saved_count out 4
echo 20 > new_scale.txt && mv new_scale.txt data/scale.txt
require_unsaved_units 10
release_barrier
wait_for_job
report_job_outcome '$4 == 10 * $3' "come from the edited scale.txt"
