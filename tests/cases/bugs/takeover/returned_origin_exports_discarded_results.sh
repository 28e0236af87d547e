#!/bin/bash
# The origin is lost, and a replica takes over. The user retries a saved row there, and the job ends. The origin then
# returns, and the user exports its output directory.
# Expected: a refusal that names --allow-outdated, and the old results with that option.
# CONTROL=1 retries nothing, so the export has status 0.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

{ echo x; seq 0 3; } > table.csv
touch hold
# The observer ignores paths below /proc.
program=(sh -c "while test {x} = 3 -a -e /proc/$$/cwd/hold; do sleep 0.1; done; printf {x}")
write_settings
add_ssh_site a 9000 127.0.0.{2,3}
start_run 127.0.0.1 --table "$work_directory/table.csv"
wait_for_host_status 127.0.0.1 "status['takeover']['is_available'] and status['saved_count'] == 3"
kill_host 127.0.0.1
wait_for_host_status 127.0.0.3 "status['master_host'] != '127.0.0.1' and status['state'] == 'running'"
[ -n "${CONTROL:-}" ] || steer_job 127.0.0.3 retry --units 0
rm hold
wait_for_host_status 127.0.0.3 "status['exit_status'] == 0"
restore_host 127.0.0.1

count_saved_rows() { run_on_host 127.0.0.1 metacomm export "$output_directory" "$@" 2> export.log | grep -c ,saved,; }
row_count=$(count_saved_rows)
if [ -z "${CONTROL:-}" ]; then
  ((row_count == 0)) && grep -q 'is outdated.*--allow-outdated' export.log || report_failure "$row_count rows: $(cat export.log)"
  row_count=$(count_saved_rows --allow-outdated)
fi
((row_count == 3)) && report_pass "the origin exports its 3 results"
report_failure "the origin exports $row_count of its 3 results: $(cat export.log)"
