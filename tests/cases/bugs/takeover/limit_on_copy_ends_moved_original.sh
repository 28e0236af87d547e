#!/bin/bash
# The user stops a job with replicas, copies its output directory to ./snapshot, renames the original, and resumes it.
# While it runs, the user gives `metacomm limit snapshot 10` to export the first ten units from the copy.
# Expected: the original computes all 300 units.
# CONTROL=1 does not rename the original.
source "$(dirname "$0")/../../lib/origin_host.sh"

compile_held_model
write_ssh_site
run_model() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output "$1" \
    -- "$work_directory/model" 300 1 80
}
run_model out &
wait_for_origin_status out "status['takeover']['is_available'] and status['saved_count'] >= 20"
run_on_origin metacomm cancel out || report_setup_error "cancel failed"
wait
cp -a "$origin_home/out" "$origin_home/snapshot"
original=out
if [ -z "${CONTROL:-}" ]; then
  original=renamed
  mv "$origin_home/out" "$origin_home/renamed"
fi

run_model $original &
run_pid=$!
wait_for_origin_status $original "status['takeover']['is_available'] and status['state'] == 'running'"
run_on_origin metacomm limit snapshot 10
release_units
wait $run_pid
exit_status=$?
saved_count=$(run_on_origin metacomm export $original | grep -c ,saved,)
summary="the original run has exit status $exit_status, and exports $saved_count of 300 units"
((saved_count == 300)) && report_pass "$summary"
report_failure "$summary"
