#!/bin/bash
# A table run with replicas has finished. The user replaces a replica's host, and also changes a row by mistake, so the
# launch is refused. Then the master's host is lost.
# Expected: "A refused resume changes nothing" (CHANGELOG.md), so the replica still exports the results.
# CONTROL=1 keeps the hosts.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
printf '%s\n' x 1 2 3 > table.csv
# The observer ignores paths below /proc.
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out \
    --table "$work_directory/table.csv" -- sh -c "while test -e /proc/$$/cwd/hold; do sleep 0.1; done; printf %s {x}"
}
count_replica_rows() { run_on_host 127.0.0.3 metacomm export "$work_directory/home/out" 2> export.log | grep -c ,saved,; }

touch hold
run_table &
wait_for_origin_status out "status['running_count'] > 0 and status['takeover']['is_available']"
rm hold
wait $! || report_setup_error "the first run has exit status $?"
[ "$(count_replica_rows)" = 3 ] || report_setup_error "the replica does not export 3 results"

[ -n "${CONTROL:-}" ] || sed -i s/127.0.0.3/127.0.0.4/ sites.toml
printf '%s\n' x 1 2 9 > table.csv
run_table
exit_status=$?
((exit_status == 2)) || report_setup_error "the second run has exit status $exit_status"
kill_host 127.0.0.1
row_count=$(count_replica_rows)
((row_count == 3)) && report_pass "the replica exports 3 results"
report_failure "the replica exports $row_count of 3 results: $(tail -n 1 export.log)"
