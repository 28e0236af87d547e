#!/bin/bash
# A table run with replicas has finished. The user replaces a replica's host, retries every row, starts the job, and closes the
# terminal while the job waits for the new host. The job then ends by itself. Only the foreground command retires a dropped
# replica, so the replaced host, which was always reachable, exports the discarded results. A `cancel` or Ctrl-C in the first
# second has the same effect.
# Expected: the current results, or an error.
# CONTROL=1 keeps the terminal open.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

start_table() {
  # shellcheck disable=SC2119 # It needs no further settings.
  write_settings
  add_ssh_site a 9000 127.0.0.2 "$1"
  start_run 127.0.0.1 "${table_options[@]}"
}
find_launcher() {
  local pid
  for pid in $(list_host_pids 127.0.0.1); do
    if tr '\0' ' ' < "/proc/$pid/cmdline" | grep -q 'metacomm run '; then echo "$pid"; fi
  done 2> /dev/null
}
write_table 10
echo 'date +%N' >> member.sh
start_table 127.0.0.3
wait_for_exit $hang_timeout
[ "$exit_status" = 0 ] || report_setup_error "the first run has exit status $exit_status"
steer_job 127.0.0.1 retry --units 0-9

kill_host 127.0.0.4
: > 127.0.0.1.log
start_table 127.0.0.4
wait_until $hang_timeout grep -q 'cannot reach the agent' 127.0.0.1.log || report_setup_error "the job does not wait for the new host"
[ -n "${CONTROL:-}" ] || kill -HUP "$(find_launcher | head -n 1)" || report_setup_error "the command has ended"
restore_host 127.0.0.4
wait_for_host_status 127.0.0.1 "status['state'] == 'complete' and status['saved_count'] == 10"
wait_for_exit $hang_timeout || report_setup_error "the command has not ended"

run_on_host 127.0.0.1 metacomm export "$output_directory" > origin.csv 2> /dev/null || report_setup_error "the export has failed"
is_export_refused() { ! run_on_host 127.0.0.3 metacomm export "$output_directory" > replica.csv 2> stderr; }
is_export_refused_or_current() { is_export_refused || cmp -s origin.csv replica.csv; }
wait_until $hang_timeout is_export_refused_or_current
is_export_refused && report_pass "the export is refused"
cmp -s origin.csv replica.csv && report_pass "the export is current"
report_failure "exit status 0 and $(grep -c ,saved, replica.csv) discarded results on the replaced host"
