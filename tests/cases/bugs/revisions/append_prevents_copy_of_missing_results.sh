#!/bin/bash
# Rows are appended to a running job from a second terminal. The master's host is then cut off, and a replica's host
# finishes the job. After the partition, the first command resumes the job to copy the results, but with the table that
# it read at its start. It ends with status 2 and "its table has 12 rows, but table.csv has 10; use another --output",
# although table.csv has 12. The second command does not resume, and ends with status 3.
# Expected: the output directory gets every result (docs/internals/replication.md), or else the status is 3.
# CONTROL=1 has all rows from the start.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

reissue_timeout=20s  # A stalled disk must not move the master while the job is extended.
# shellcheck disable=SC2119 # It needs no further settings.
write_settings
add_ssh_site a 9000 127.0.0.2 127.0.0.3
{ echo x; seq 10; } > table.csv
[ -z "${CONTROL:-}" ] || seq 11 12 >> table.csv
touch hold
program=(sh -c "while test {x} != 1 -a -e /proc/$$/cwd/hold; do sleep 0.1; done; printf {x}")
start_run 127.0.0.1 --table "$work_directory/table.csv"
first_pid=$command_pid
wait_for_takeover_availability 127.0.0.1
if [ -z "${CONTROL:-}" ]; then
  seq 11 12 >> table.csv
  start_run 127.0.0.1 --table "$work_directory/table.csv" --append
fi
wait_for_host_status 127.0.0.2 "status['unit_count'] == 12 and status['takeover']['is_available']"
wait_for_takeover_availability 127.0.0.1
change_partition add 127.0.0.1 127.0.0.2 127.0.0.3
wait_for_host_status 127.0.0.2 "status['master_host'] not in ('', '127.0.0.1')"
rm hold
wait_for_host_status 127.0.0.2 "status['state'] == 'complete'"
change_partition del 127.0.0.1 127.0.0.2 127.0.0.3
command_pid=$first_pid
wait_for_exit $hang_timeout || report_failure "the command has not ended"

row_count=$(run_on_host 127.0.0.1 metacomm export "$output_directory" 2> /dev/null | grep -c ,saved,)
summary="exit status $exit_status, $row_count of 12 results"
(((exit_status == 0 && row_count == 12) || exit_status == 3)) && report_pass "$summary"
report_failure "$summary: $(grep -m 1 'different run' 127.0.0.1.log)"
