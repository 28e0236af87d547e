#!/bin/bash
# A table run with replicas has finished. The user replaces a replica's host, and repeats the command, with status 0.
# The launch ends before the new replica has copied table.bin. After the loss of the master's host, its export fails.
# Expected: `metacomm export` works on a replica's host with the original output path (docs/takeover.md).
# CONTROL=1 keeps the hosts.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
printf '%s\n' x 1 2 3 > table.csv
# The observer ignores paths below /proc.
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out \
    --table "$work_directory/table.csv" -- sh -c "while test -e /proc/$$/cwd/hold; do sleep 0.1; done; printf %s {x}"
}
run_table_slowly() {
  touch hold
  run_table &
  wait_for_origin_status out "status['running_count'] > 0 and status['takeover']['is_available']"
  rm hold
  wait $!
}
count_replica_rows() { run_on_host "$1" metacomm export "$work_directory/home/out" 2> export.log | grep -c ,saved,; }

run_table_slowly || report_setup_error "the first run has exit status $?"
[ "$(count_replica_rows 127.0.0.3)" = 3 ] || report_setup_error "the replica does not export 3 results"
replica_host=127.0.0.4
[ -z "${CONTROL:-}" ] || replica_host=127.0.0.3
sed -i "s/127.0.0.3/$replica_host/" sites.toml
run_table || report_setup_error "the second run has exit status $?"
kill_host 127.0.0.1
row_count=$(count_replica_rows $replica_host)
((row_count == 3)) && report_pass "the replica exports 3 results"
report_failure "the replica exports $row_count of 3 results: $(tail -n 1 export.log)"
