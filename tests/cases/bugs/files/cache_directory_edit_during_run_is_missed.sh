#!/bin/bash
# The model reads a data set below ~/.cache, where download tools keep them. It is updated while the job runs.
# Expected: every result has the first version's value, or the job has a nonzero status.
# CONTROL=1 keeps the data set in ~/data.
source "$(dirname "$0")/../../lib/barrier.sh"

export HOME=$PWD/home
unset XDG_CACHE_HOME
data_directory=$HOME/$(is_control && echo data || echo .cache)/terrain
mkdir -p "$data_directory"
echo 10 > "$data_directory/scale.txt"
write_blocking_model "printf \$((\$(cat $data_directory/scale.txt) * \$1))"
write_table 20
write_local_site 1 'order = "id"'
start_job --config sites.toml --table table.csv -- sh model.sh {x}
wait_for_saved_count out 4
echo 20 > new_scale.txt && mv new_scale.txt "$data_directory/scale.txt"
release_barrier
wait_for_job
report_job_outcome '$4 == 10 * $3' "come from the updated data set"
