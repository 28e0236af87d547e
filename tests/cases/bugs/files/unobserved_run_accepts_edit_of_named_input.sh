#!/bin/bash
# On the system calls of Linux 3.10, a data file that the command names is edited during the run.
# Expected: every result has the first version's value, or the job has a nonzero status.
# CONTROL=1 has a current kernel.
source "$(dirname "$0")/../../lib/single_host.sh"

mkdir data
echo 'sleep 0.2; printf $(($(cat "$1") * $2))' > model.sh
write_old_kernel_site 2
write_table 60
echo 10 > data/scale.txt
start_job --config sites.toml --table table.csv -- sh model.sh "$PWD/data/scale.txt" {x}
wait_for_saved_count out 4
echo 20 > new_scale.txt && mv new_scale.txt data/scale.txt
require_unsaved_units 10
wait_for_job
report_job_outcome '$4 == 10 * $3' "come from the edited scale.txt"
