#!/bin/bash
# While a job with replicas runs, the user copies its directory to a second workstation, and runs the copy there.
# Expected: the original completes all 200 units. The command on the copy may be refused.
# CONTROL=1 does not run the copy.
source "$(dirname "$0")/../../lib/origin_host.sh"

compile_held_model
write_ssh_site
sed -i /master_host/d sites.toml
run_model() {
  run_on_host "$1" timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out \
    -- "$work_directory/model" 200 1 100
}
run_model 127.0.0.1 &
run_pid=$!
wait_for_origin_status out "status['takeover']['is_available'] and status['saved_count'] >= 10"
cp -a "$origin_home/out" disks/127.0.0.4/home/
[ -n "${CONTROL:-}" ] || run_model 127.0.0.4 &
release_units
wait $run_pid
exit_status=$?
saved_count=$(run_on_origin metacomm export out | grep -c ,saved,)
summary="the original run has exit status $exit_status, and exports $saved_count of 200 units"
((exit_status == 0 && saved_count == 200)) && report_pass "$summary"
report_failure "$summary"
