#!/bin/bash
# The model opens a levee if a marker file exists, and leaves a report in the project's directory. The user creates the
# marker while the job runs.
# Expected: every result is that without the marker, or the job has a nonzero status.
# CONTROL=1 does not create the marker.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir data
write_blocking_model 'echo done > "$2/report_$1.txt"
if [ -e "$2/levee_is_open" ]; then printf $((20 * $1)); else printf $((10 * $1)); fi'
write_table 20
write_local_site 1 'order = "id"'
start_job --config sites.toml --table table.csv -- sh model.sh {x} "$PWD/data"
wait_for_saved_count out 4
is_control || touch data/levee_is_open
release_barrier
wait_for_job
report_job_outcome '$4 == 10 * $3' "were computed with the marker"
