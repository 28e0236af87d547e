#!/bin/bash
# The origin, which runs the master, is cut off during the run. A replica takes over and finishes the job, and the cut
# ends a few seconds later. The origin's command has been running all the time.
# Expected: the command ends with status 0, and the output directory has the replicas' results.
# CONTROL=1 ends the cut before the end of the job.
source "$(dirname "$0")/../../lib/hosts.sh"

compile_held_model
program=("$work_directory/model" 150 1 200)
write_site ssh 127.0.0.{2,3}
start_run 127.0.0.1
wait_for_takeover_availability 127.0.0.1
cut_off_host 127.0.0.1
wait_for_host_status 127.0.0.3 "status['state'] == 'running' and status['master_host'] != '127.0.0.1'"
release_units
is_control || wait_for_host_status 127.0.0.3 "status['exit_status'] == 0"
export_saved_rows 127.0.0.3 before.csv
is_control || sleep 3
reconnect_host 127.0.0.1
wait_for_exit $hang_timeout
report_kept_results
