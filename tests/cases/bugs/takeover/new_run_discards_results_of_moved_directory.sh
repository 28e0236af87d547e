#!/bin/bash
# The master's host dies, and a replica finishes the job. On the returned host, the user renames ./out to ./first, and
# runs the next experiment in ./out, with --recompute. Then the user repeats the first command on ./first to fetch its
# results.
# Expected: ./first has the 60 results that the replicas had saved.
# CONTROL=1 runs the next experiment in ./second.
source "$(dirname "$0")/../../lib/origin_host.sh"

compile_held_model
write_ssh_site
# run_model DIRECTORY SCALE [OPTION...]
run_model() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output "$1" "${@:3}" \
    -- "$work_directory/model" 60 "$2" 150
}
has_replica_finished() {
  run_on_host 127.0.0.2 metacomm export "$work_directory/home/out" > replica.csv 2> /dev/null
  (($(grep -c ,saved, replica.csv) == 60))
}
has_no_processes() { [ -z "$(list_host_pids 127.0.0.2; list_host_pids 127.0.0.3)" ]; }

run_model out 1 &
wait_for_origin_status out "status['takeover']['is_available'] and status['saved_count'] >= 5"
kill_host 127.0.0.1
release_units
wait_until $hang_timeout has_replica_finished || report_setup_error "no replica has finished the job"
wait_until $hang_timeout has_no_processes
restore_host 127.0.0.1

mv "$origin_home/out" "$origin_home/first"
if [ -n "${CONTROL:-}" ]; then run_model second 2 --recompute; else run_model out 2 --recompute; fi
run_model first 1
exit_status=$?
kept_count=$(run_on_origin metacomm export first | grep ,saved, | grep -cxFf replica.csv)
summary="the resume has exit status $exit_status, and ./first has $kept_count of its 60 saved results"
((kept_count == 60)) && report_pass "$summary"
report_failure "$summary"
