#!/bin/bash
# A replica's host is switched off for good, and the user replaces it. Each later `run` asks that host again, and waits 5 s if
# ssh hangs, although no result was discarded: every launch begins a generation.
# Expected: a silent host "is asked again after results were discarded" (docs/internals/ownership.md), and not otherwise.
# CONTROL=1 leaves the replaced host reachable.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

run_table() {
  # shellcheck disable=SC2119 # It needs no further settings.
  write_settings
  add_ssh_site a 9000 127.0.0.2 "$1"
  start_run 127.0.0.1 "${table_options[@]}"
  wait_for_exit $hang_timeout
  [ "$exit_status" = 0 ] || report_setup_error "run has exit status $exit_status: $(tail -n 1 127.0.0.1.log)"
}
sed -i "/^for word/a echo \$host >> $work_directory/ssh.log" mock_ssh
write_table 4
run_table 127.0.0.3
[ -n "${CONTROL:-}" ] || kill_host 127.0.0.3
run_table 127.0.0.4
: > ssh.log
for _ in 1 2 3; do run_table 127.0.0.4; done
attempt_count=$(grep -cx 127.0.0.3 ssh.log)
((attempt_count == 0)) && report_pass "the replaced host is not asked again"
report_failure "3 runs that discard nothing made $attempt_count ssh calls to the replaced host"
