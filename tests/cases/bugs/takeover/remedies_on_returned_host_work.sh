#!/bin/bash
# The master's host reboots, and a replica takes over. On the returned host, `drain --wait`, `cancel --drain` and `retry --site` are
# refused, and advise to repeat `metacomm run` there first.
# Promise CF3: a printed remedy works.
# Expected: after that, each has status 0, and `retry --site` discards all results of the site.
# CONTROL=1 leaves out the reboot.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

member_seconds=0 write_table 20
hold_rows 10
# The host of `metacomm run` accepts no ssh login, so the job does not restart its processes.
sed -i '/^PATH=/i test "$host" != 127.0.0.1 || { echo "ssh: Connection refused" >&2; exit 255; }' mock_ssh
write_settings 'order = "id"'
add_ssh_site lab 21000 127.0.0.{2,3,4}
echo 'workers = 0' >> sites.toml
add_ssh_site campus 22000 127.0.0.5
echo 'workers = 1' >> sites.toml
run_command() { run_on_host 127.0.0.1 timeout $hang_timeout metacomm "$1" "$output_directory" "${@:2}" > command.log 2>&1; }

start_run 127.0.0.1 "${table_options[@]}"
wait_for_host_status 127.0.0.1 "status['saved_count'] == 10 and status['takeover']['is_available']"
steer_job 127.0.0.1 pause
if [ -z "${CONTROL:-}" ]; then
  kill_host 127.0.0.1
  wait_for_host_status 127.0.0.4 "status['master_host'] != '127.0.0.1' and status['state'] == 'paused' and status['is_current']"
  restore_host 127.0.0.1
  for command in 'drain --site campus --wait' 'cancel --drain' 'retry --site campus'; do
    run_command $command && report_failure "$command has status 0 on the returned host"
    grep -q 'repeat the `metacomm run` command here' command.log || report_failure "$command prints: $(tail -n 1 command.log)"
  done
  start_run 127.0.0.1 "${table_options[@]}"
fi
release_units
wait_for_host_status 127.0.0.1 "status['state'] == 'paused' and status['is_current']"
for command in 'drain --site campus --wait' 'retry --site campus' 'cancel --drain'; do
  run_command $command || report_failure "$command has failed: $(tail -n 1 command.log)"
done
saved_count=$(run_on_host 127.0.0.1 metacomm export "$output_directory" 2> /dev/null | grep -c ,saved,)
((saved_count == 0)) && report_pass "each command works after the remedy"
report_failure "$saved_count results of the site are still saved"
