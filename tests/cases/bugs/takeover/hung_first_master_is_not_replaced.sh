#!/bin/bash
# A job with two current replicas is resumed. Its first master stops before mc_run_ensemble, as on a dead file server.
# The host stays up.
# Expected: a replica takes over and saves results within 45 s, which is 15 times reissue_timeout.
# CONTROL=1 lets the second master of the launch stop instead.
source "$(dirname "$0")/../../lib/hosts.sh"

compile_scaled_model
program=(sh -c '[ ! -e "$HOME/stops_at_start" ] || kill -STOP $$; exec "$@"' sh "$work_directory/model" 100000 1 20)
write_site ssh 127.0.0.{2,3}
start_run 127.0.0.1
wait_for_takeover_availability 127.0.0.1
run_on_host 127.0.0.1 metacomm cancel "$output_directory" > /dev/null 2>&1
wait_for_exit $hang_timeout || report_setup_error "the job was not cancelled"
saved_count=$(query_host_status 127.0.0.1 "status['saved_count']")
is_control || touch disks/127.0.0.1/home/stops_at_start
start_run 127.0.0.1
if is_control; then
  wait_for_host_status 127.0.0.1 "status['takeover']['is_available'] and status['saved_count'] > $saved_count + 100"
  touch disks/127.0.0.1/home/stops_at_start
  kill -KILL $(query_host_status 127.0.0.1 "*[process['pid'] for process in status['processes'] if process['role'] == 'master']")
fi
wait_until 45 has_host_status 127.0.0.3 "status['master_host'] != '127.0.0.1' and status['saved_count'] > $saved_count" &&
  report_pass "a replica has taken over"
report_failure "no takeover within 45 s: $(query_host_status 127.0.0.1 "status['state'], status['message']")"
