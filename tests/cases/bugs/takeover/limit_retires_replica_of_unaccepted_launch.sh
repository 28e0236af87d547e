#!/bin/bash
# The origin is lost, and the replicas finish the job. The origin returns while one replica's host is down. The user sets a limit,
# replaces the other replica's host, resumes, and cancels because the job waits. The status is then "complete", since the origin
# has the units below the limit, and the launcher takes that for acceptance. It retires the only reachable copy of the results.
# Expected: a replica is retired only "once the master has accepted the launch" (docs/internals/ownership.md), so it still exports.
# CONTROL=1 sets no limit.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

start_table() {
  # shellcheck disable=SC2119 # It needs no further settings.
  write_settings
  add_ssh_site a 9000 127.0.0.2 "$1"
  start_run 127.0.0.1 --table "$work_directory/table.csv"
}
count_replica_rows() { run_on_host 127.0.0.3 metacomm export "$output_directory" 2> export.log | grep -c ,saved,; }
has_stopped_replicas() { [ -z "$(list_host_pids 127.0.0.2; list_host_pids 127.0.0.3)" ]; }

{ echo x; seq 12; } > table.csv
touch hold
# The observer ignores paths below /proc.
program=(sh -c "while test {x} -gt 1 -a -e /proc/$$/cwd/hold; do sleep 0.1; done; printf {x}")
start_table 127.0.0.3
wait_for_takeover_availability 127.0.0.1
kill_host 127.0.0.1
rm hold
wait_for_host_status 127.0.0.3 "status['state'] == 'complete'"
wait_until $hang_timeout has_stopped_replicas || report_setup_error "the replicas have not stopped"
[ "$(count_replica_rows)" = 12 ] || report_setup_error "the replica does not export 12 results"

kill_host 127.0.0.2
restore_host 127.0.0.1
[ -n "${CONTROL:-}" ] || steer_job 127.0.0.1 limit 1
: > 127.0.0.1.log
start_table 127.0.0.4
wait_until $hang_timeout grep -q 'waiting for replica' 127.0.0.1.log || report_setup_error "the job does not wait for the replica"
steer_job 127.0.0.1 cancel
wait_for_exit $hang_timeout || report_setup_error "the command has not ended"
row_count=$(count_replica_rows)
((row_count > 0)) && report_pass "the replica exports $row_count results"
report_failure "the replica exports none of its 12 results: $(tail -n 1 export.log)"
