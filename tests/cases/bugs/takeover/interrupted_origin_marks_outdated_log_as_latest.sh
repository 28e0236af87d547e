#!/bin/bash
# The origin is cut off, and a replica takes over. The user ends `metacomm run` on the origin with Ctrl-C, and exports
# the results there.
# Expected: the export warns that the job may have gone on elsewhere, as it does if the origin was killed.
# CONTROL=1 kills the origin's processes instead.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

use_remote_shell
compile_scaled_model
program=("$work_directory/model" 100000 1 50)
write_settings
add_ssh_site a 9000 127.0.0.{2..5}
start_run 127.0.0.1
wait_for_host_status 127.0.0.1 "status['takeover']['is_available'] and status['saved_count'] > 50"
change_partition add 127.0.0.1 127.0.0.{2..5}
wait_for_host_status 127.0.0.4 "status['master_host'] != '127.0.0.1' and status['state'] == 'running'"
steer_job 127.0.0.4 retry --units 0-9
if [ -n "${CONTROL:-}" ]; then kill_host 127.0.0.1; else kill -INT $(ps -eo pid=,args= | awk '$3 == "run" { print $1 }'); fi
wait_for_exit 60 || report_pass "run waits for the other holders"
run_on_host 127.0.0.1 metacomm export "$output_directory" > origin.csv 2> export.log || report_pass "the export is refused"
grep -q warning export.log && report_pass "the export warns"
run_on_host 127.0.0.4 metacomm export "$output_directory" > replica.csv 2> /dev/null
report_failure "no warning; the origin exports $(grep -c ,saved, origin.csv) of $(grep -c ,saved, replica.csv) results, and $(grep -cvxFf replica.csv origin.csv) of them were discarded"
