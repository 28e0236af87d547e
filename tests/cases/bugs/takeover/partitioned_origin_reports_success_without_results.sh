#!/bin/bash
# The master's host loses the replicas' ports, while its ssh sessions still work. A replica's host takes over, and
# finishes the job. The partition ends after that.
# Expected: `metacomm run` has status 0 only if the output directory has every result.
# CONTROL=1 ends the partition before the members end.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

write_settings
add_ssh_site a 9000 127.0.0.2 127.0.0.3
{ echo x; seq 20; } > table.csv
touch hold
program=(sh -c "while test {x} != 1 && test -e $work_directory/hold; do sleep 0.1; done; printf {x}")
start_run 127.0.0.1 --table "$work_directory/table.csv"
wait_for_takeover_availability 127.0.0.1
change_partition add 127.0.0.1 127.0.0.2 127.0.0.3
wait_for_host_status 127.0.0.2 "status['master_host'] not in ('', '127.0.0.1')"
if [ -z "${CONTROL:-}" ]; then
  rm hold
  wait_for_host_status 127.0.0.2 "status['saved_count'] == 20"
  wait_until 8 has_exited $command_pid
fi
change_partition del 127.0.0.1 127.0.0.2 127.0.0.3
rm -f hold
wait_for_exit $hang_timeout || report_failure "the command has not ended"

row_count=$(run_on_host 127.0.0.1 metacomm export "$output_directory" 2> /dev/null | grep -c ,saved,)
summary="exit status $exit_status, $row_count of 20 results"
((exit_status == 0 && row_count < 20)) && report_failure "$summary"
report_pass "$summary"
