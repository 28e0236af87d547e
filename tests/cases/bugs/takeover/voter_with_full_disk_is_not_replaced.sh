#!/bin/bash
# The disk of one replica fills up, at a site with two idle spares. 20 times reissue_timeout later, the master's host is
# lost.
# Expected: a spare replaces the replica that can store nothing, so the job survives the loss of the master's host.
# CONTROL=1 kills that replica's host instead of filling its disk.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

replica_host=127.0.0.6
write_settings
add_ssh_site a 9000 127.0.0.{2..6}
write_table 20000
mount -t tmpfs -o size=16m none disks/$replica_host/home || report_setup_error "cannot mount a tmpfs"
start_run 127.0.0.1 "${table_options[@]}"
wait_for_takeover_availability 127.0.0.1
has_host_status 127.0.0.1 "{'index': 1, 'host': '$replica_host', 'role': 'voter', 'site': ''}.items() >= status['takeover']['holders'][1].items()" ||
  report_setup_error "$replica_host is no voter"
fill_disk() { while :; do cat /dev/zero >> disks/$replica_host/home/filler; sleep 0.05; done 2> /dev/null; }
if [ -n "${CONTROL:-}" ]; then kill_host $replica_host; else fill_disk & fi
sleep 8
# The replica notices the full disk only once its log needs another block.
wait_until $hang_timeout has_host_status 127.0.0.1 "status['takeover']['holders'][1]['role'] != 'voter'"
wait_until 52 has_host_status 127.0.0.1 "status['takeover']['is_available']"
roles=$(query_host_status 127.0.0.1 "[holder['role'] for holder in status['takeover']['holders']]")
kill_host 127.0.0.1
sleep 1
saved_count=$(query_host_status 127.0.0.5 "status['saved_count']")
wait_until $hang_timeout has_host_status 127.0.0.5 "status['saved_count'] > $saved_count + 50" && report_pass "the job goes on; the roles were $roles"
report_failure "nothing is saved for 30 s: $(query_host_status 127.0.0.5 "status['state'], status['message']"); the roles were $roles"
