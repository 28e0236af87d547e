#!/bin/bash
# The master's host dies, and a replica finishes the job. The host returns, and the user repeats `run` there but forgets
# --config, so that the job has one local site and no replicas.
# Expected: the run is refused until `recover`, or it gets the replicas' results.
# CONTROL=1 gives --config.
source "$(dirname "$0")/../../lib/origin_host.sh"

compile_held_model
write_ssh_site
output_directory=$work_directory/home/out
config_options=(--config "$work_directory/sites.toml")
run_model() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet "$@" --output "$output_directory" -- "$work_directory/model" 100 1 100
}
has_replica_finished() {
  run_on_host 127.0.0.2 metacomm export "$output_directory" > replica.csv 2> /dev/null
  (($(grep -c ,saved, replica.csv) == 100))
}
has_no_processes() { [ -z "$(list_host_pids 127.0.0.2; list_host_pids 127.0.0.3)" ]; }

run_model "${config_options[@]}" &
wait_for_origin_status "$output_directory" "status['takeover']['is_available'] and status['saved_count'] >= 20"
kill_host 127.0.0.1
release_units
wait_until $hang_timeout has_replica_finished || report_setup_error "no replica has finished the job"
wait_until $hang_timeout has_no_processes
restore_host 127.0.0.1

[ -n "${CONTROL:-}" ] || config_options=(--workers 2)
run_model "${config_options[@]}"
exit_status=$?
replaced_count=$(run_on_origin metacomm export "$output_directory" | grep ,saved, | grep -cvxFf replica.csv)
summary="the resume has exit status $exit_status, and has replaced $replaced_count of 100 acknowledged results"
((replaced_count == 0)) && report_pass "$summary"
report_failure "$summary"
