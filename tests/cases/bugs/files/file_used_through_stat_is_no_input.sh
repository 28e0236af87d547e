#!/bin/bash
# The model opens a levee if a marker file exists. The user creates it between a cancellation and the resume.
# Expected: every result is that without the marker, or the resume has a nonzero status.
# CONTROL=1 does not create the marker.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir data
echo 'sleep 0.2; if [ -e "$1/levee_is_open" ]; then printf $((20 * $2)); else printf $((10 * $2)); fi' > model.sh
write_table 60
command=(--workers 2 --table table.csv -- sh model.sh "$PWD/data" {x})
hold_unit 59
start_job "${command[@]}"
cancel_job_after 4
release_barrier
is_control || touch data/levee_is_open
resume_job $hang_timeout "${command[@]}"
report_job_outcome '$4 == 10 * $3' "were computed with the marker"
