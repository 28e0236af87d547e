#!/bin/bash
# While a job with replicas runs, the user copies its output directory, and gives `metacomm limit COPY 10` to export
# only the first ten units from the copy.
# Expected: the job in the original directory computes all 300 units. The command on the copy may be refused.
# CONTROL=1 makes the copy, but gives no command.
source "$(dirname "$0")/../../lib/origin_host.sh"

compile_held_model
write_ssh_site
run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out \
  -- "$work_directory/model" 300 1 60 &
run_pid=$!
wait_for_origin_status out "status['takeover']['is_available'] and status['saved_count'] >= 20"
cp -a "$origin_home/out" "$origin_home/copy"
[ -n "${CONTROL:-}" ] || run_on_origin metacomm limit copy 10
release_units
wait $run_pid
exit_status=$?
saved_count=$(run_on_origin metacomm export out | grep -c ,saved,)
summary="the original run has exit status $exit_status, and exports $saved_count of 300 units"
((saved_count == 300)) && report_pass "$summary"
report_failure "$summary"
