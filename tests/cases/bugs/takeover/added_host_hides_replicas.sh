#!/bin/bash
# The master's host dies, and a replica finishes the job. The host returns, and the user repeats `run` there with one
# more worker host at the end of `hosts`.
# Expected: status 0, and the origin has the 100 results that both replicas have.
# CONTROL=1 adds no host.
source "$(dirname "$0")/../../lib/origin_host.sh"

compile_held_model
write_ssh_site
output_directory=$work_directory/home/out
run_model() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output "$output_directory" \
    -- "$work_directory/model" 100 1 100
}
has_replica_finished() {
  run_on_host 127.0.0.2 metacomm export "$output_directory" > replica.csv 2> /dev/null
  (($(grep -c ,saved, replica.csv) == 100))
}
has_no_processes() { [ -z "$(list_host_pids 127.0.0.2; list_host_pids 127.0.0.3)" ]; }
count_kept_results() { run_on_origin metacomm export "$output_directory" 2> /dev/null | grep ,saved, | grep -cxFf replica.csv; }

run_model &
wait_for_origin_status "$output_directory" "status['takeover']['is_available'] and status['saved_count'] >= 20"
kill_host 127.0.0.1
release_units
wait_until $hang_timeout has_replica_finished || report_setup_error "no replica has finished the job"
wait_until $hang_timeout has_no_processes
restore_host 127.0.0.1

[ -n "${CONTROL:-}" ] || sed -i 's/"127.0.0.3"]/"127.0.0.3", "127.0.0.4"]/' sites.toml
run_model 2> resume.log
exit_status=$?
((exit_status == 0 && $(count_kept_results) == 100)) && report_pass "the origin has the replicas' 100 results"
summary="the resume has exit status $exit_status ($(grep -o -m1 'most copies[^,]*' resume.log))"
run_on_origin metacomm recover "$output_directory" && run_model
report_failure "$summary; after recover, $(count_kept_results) of 100 saved results are kept"
