#!/bin/bash
# Two sites, with one replica site, and members that write files in a shared directory. The first site is down, and the second takes
# over and finishes. It then loses its disk. When both return, `metacomm recover` promises to compute the lost results again, but the
# run repeats them without end, saves none, and is `stalled`. Release 0.5.0 completes it.
# Promise T8: after `cancel; recover`, missing results are recomputed.
# Expected: status 0, with all 12 results.
# Cause: FenceArbiter::GrantEpoch (src/ensemble/master/leases/fence_arbiter.cc) never grants an epoch against a token of a higher
# takeover count, and `recover` does not raise the count of the log that it continues.
# CONTROL=1 leaves out the members' files.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

reissue_timeout=6s
write_settings 'replica_sites = ["b"]' 'order = "id"'
add_ssh_site a 9000 127.0.0.1
add_ssh_site b 9100 127.0.0.4
write_table 12
hold_rows 6
sed -i '/started/d' member.sh
mkdir files
[ -n "${CONTROL:-}" ] || echo "echo \$1 > $work_directory/files/\$1" >> member.sh

start_run 127.0.0.1 "${table_options[@]}"
wait_for_host_status 127.0.0.4 "status['saved_count'] >= 3"
kill_host 127.0.0.1
wait_until $hang_timeout run_on_host 127.0.0.4 metacomm takeover "$output_directory" --yes > takeover.log 2>&1 ||
  report_setup_error "metacomm takeover has failed: $(tail -n 1 takeover.log)"
release_units
wait_for_host_status 127.0.0.4 "status['saved_count'] == 12"
kill_host 127.0.0.4
find disks/127.0.0.4/home -mindepth 1 -delete
restore_host 127.0.0.1
restore_host 127.0.0.4

run_on_host 127.0.0.1 metacomm cancel "$output_directory" > cancel.log 2>&1
steer_job 127.0.0.1 recover
start_run 127.0.0.1 "${table_options[@]}"
wait_for_exit 120
[ "$exit_status" = 0 ] && report_pass "the recovered job is complete"
report_failure "exit status $exit_status, with $(query_host_status 127.0.0.1 "status['saved_count'], 'of 12 saved, and the state', status['state'], status.get('message'), status['warnings']")"
