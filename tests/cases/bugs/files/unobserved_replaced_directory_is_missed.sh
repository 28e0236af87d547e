#!/bin/bash
# With observe = false, members read data/rain.txt by its absolute path. During the run, the user renames the directory
# and puts a corrected one in its place.
# Expected: every result has the first version's value, or the run has a nonzero status.
# CONTROL=1 replaces only the file.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir data corrected
printf 1 > data/rain.txt
printf 2 > corrected/rain.txt
write_blocking_model "cat $PWD/data/rain.txt"
write_table 20
write_local_site 1 'order = "id"' "$(format_unobserved false data/rain.txt)"
start_job --config sites.toml --table table.csv -- sh model.sh '{x}'
wait_for_saved_count out 10
if is_control; then mv corrected/rain.txt data; else mv data data.old && mv corrected data; fi
release_barrier
wait_for_job
report_job_outcome "\$4 == 1" "come from the new rain.txt"
