#!/bin/bash
# The host of the output directory is cut off, and the user runs `metacomm cancel` there. The partition then ends.
# Expected: cancel has status 1, as pause has there, or the job stops at the latest when the partition has ended.
# CONTROL=1 has no partition.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

use_remote_shell
compile_scaled_model
program=("$work_directory/model" 100000 1 50)
write_settings
add_ssh_site a 9000 127.0.0.{2..5}
start_run 127.0.0.1
wait_for_takeover_availability 127.0.0.1
[ -n "${CONTROL:-}" ] || change_partition add 127.0.0.1 127.0.0.{2..5}
sleep 5
run_on_host 127.0.0.1 timeout 75 metacomm cancel "$output_directory" > cancel.log 2>&1 || report_pass "cancel has failed: $(cat cancel.log)"
[ -n "${CONTROL:-}" ] || change_partition del 127.0.0.1 127.0.0.{2..5}
count_starts() { cat disks/*/home/started.csv | wc -l; }
sleep 20
start_count=$(count_starts)
sleep 3
(($(count_starts) == start_count)) && report_pass "the job has stopped"
report_failure "cancel had status 0 and printed \"$(cat cancel.log)\" 20 s after the partition, the job is $(query_host_status 127.0.0.4 "status['state']") and starts $(($(count_starts) - start_count)) units in 3 s; the origin is $(query_host_status 127.0.0.4 "status['takeover']['holders'][0]['role']")"
