#!/bin/bash
# The model reads a data set below ~/.cache, where download tools keep them. It is updated between a cancellation and
# the resume.
# Expected: every result has the first version's value, or the resume has a nonzero status.
# CONTROL=1 keeps the data set in ~/data.
source "$(dirname "$0")/../../lib/barrier.sh"

export HOME=$PWD/home
unset XDG_CACHE_HOME
data_directory=$HOME/$(is_control && echo data || echo .cache)/terrain
mkdir -p "$data_directory"
echo 10 > "$data_directory/scale.txt"
echo "sleep 0.2; printf \$((\$(cat $data_directory/scale.txt) * \$1))" > model.sh
write_table 60
command=(--workers 2 --table table.csv -- sh model.sh {x})
hold_unit 59
start_job "${command[@]}"
cancel_job_after 4
release_barrier
echo 20 > "$data_directory/scale.txt"
resume_job $hang_timeout "${command[@]}"
report_job_outcome '$4 == 10 * $3' "come from the updated data set"
