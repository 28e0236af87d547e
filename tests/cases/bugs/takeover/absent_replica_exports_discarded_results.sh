#!/bin/bash
# A table run with replicas finishes. The user replaces a host that is down, retries every row, and runs the job again.
# Only then the replaced host returns, and the user exports the original output path there.
# Expected: the current results, or an error as in release 0.3.0.
# CONTROL=1 keeps the hosts.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

run_table() {
  write_settings
  add_ssh_site a 9000 127.0.0.2 "$1"
  start_run 127.0.0.1 "${table_options[@]}"
  wait_for_exit $hang_timeout
  [ "$exit_status" = 0 ] || report_setup_error "run has exit status $exit_status: $(tail -n 1 127.0.0.1.log)"
}
write_table 20
echo 'date +%N' >> member.sh
run_table 127.0.0.3
new_host=127.0.0.$((${CONTROL:-0} ? 3 : 4))
[ -n "${CONTROL:-}" ] || kill_host 127.0.0.3
run_table "$new_host"
steer_job 127.0.0.1 retry --units 0-19
run_table "$new_host"
restore_host 127.0.0.3

run_on_host 127.0.0.1 metacomm export "$output_directory" > origin.csv 2> /dev/null || report_setup_error "the export has failed"
run_on_host 127.0.0.3 metacomm export "$output_directory" > replica.csv 2> stderr || report_pass "the export is refused"
cmp -s origin.csv replica.csv && report_pass "the export is current"
grep -qE 'outdated|were discarded' stderr || report_setup_error "the export does not say that the copy may be outdated: $(cat stderr)"
report_failure "exit status 0 and discarded results, with only: $(cat stderr)"
