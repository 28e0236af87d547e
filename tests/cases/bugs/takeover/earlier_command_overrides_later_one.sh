#!/bin/bash
# The origin reboots, and its network is still down; a replica has taken over. The user runs `limit 50` on the origin,
# which has status 0 and warns that the change is only queued. The user then changes that to `limit 800` on the master's
# host, with status 0. The origin's network returns.
# Expected: the job ends with 800 units, as the latest command says.
# CONTROL=1 leaves out the first command.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

use_remote_shell
compile_scaled_model
program=("$work_directory/model" 100000 1 100)
write_settings
add_ssh_site a 9000 127.0.0.{2..4}
start_run 127.0.0.1
wait_for_takeover_availability 127.0.0.1
change_partition add 127.0.0.1 127.0.0.{2..4}
kill_host 127.0.0.1
restore_host 127.0.0.1
wait_for_host_status 127.0.0.3 "status['master_host'] != '127.0.0.1' and status['state'] == 'running'"
[ -n "${CONTROL:-}" ] || run_on_host 127.0.0.1 metacomm limit "$output_directory" 50 >> steering.log 2>&1
steer_job 127.0.0.3 limit 800
change_partition del 127.0.0.1 127.0.0.{2..4}
has_ended() { has_host_status 127.0.0.1 "status['state'] == 'complete'"; }
wait_until $hang_timeout has_ended || report_setup_error "the origin has not seen the job's end"
saved_count=$(run_on_host 127.0.0.1 metacomm export "$output_directory" 2> /dev/null | grep -c ,saved,)
((saved_count == 800)) && report_pass "the job has ended with 800 units"
report_failure "the job is complete with $saved_count units, although the latest command was a limit of 800"
