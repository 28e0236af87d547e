#!/bin/bash
# While a job runs, the user corrects the --input file of a saved member, and retries that member.
# Expected: the member has a result of either version, or an explicit failure, after which --accept-changes computes it.
# CONTROL=1 edits nothing.
source "$(dirname "$0")/../../lib/barrier.sh"

for row in $(seq 12); do printf $row > rain_$row.txt; done
write_blocking_model 'cat rain.txt'
write_table 12
write_local_site 1 'order = "id"'
command=(--config sites.toml --table table.csv --input 'rain_{x}.txt:rain.txt' -- sh model.sh {x})
start_job "${command[@]}"
wait_for_saved_count out 10
is_control || printf 100 > rain_1.txt
metacomm retry out --units 0 > /dev/null || report_setup_error "the retry has failed"
release_barrier
wait_for_job
first_status=$exit_status
((exit_status == 0)) || resume_job $hang_timeout --accept-changes "${command[@]}"
summary="exit statuses $first_status and $exit_status, with $(count_saved_rows out) of 12 results"
((exit_status == 0 && $(count_saved_rows out '$4 == $3 || ($3 == 1 && $4 == 100)') == 12)) && report_pass "$summary"
report_failure "$summary: $(tail -n 1 stderr)"
