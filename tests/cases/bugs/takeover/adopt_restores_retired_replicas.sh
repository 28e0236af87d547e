#!/bin/bash
# A table run with replicas finishes. The user replaces both hosts, retries every row, and runs the job again. The output
# directory is lost, and the user adds --adopt, but with the old hosts.
# Expected: the current results, or status 2.
# CONTROL=1 adopts with the new hosts.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

# run_table HOST HOST [OPTION...]
run_table() {
  # shellcheck disable=SC2119 # It needs no further settings.
  write_settings
  add_ssh_site a 9000 "$1" "$2"
  start_run 127.0.0.1 "${table_options[@]}" "${@:3}"
  wait_for_exit $hang_timeout
}
require_success() { [ "$exit_status" = 0 ] || report_setup_error "run has exit status $exit_status: $(tail -n 1 127.0.0.1.log)"; }
export_results() { run_on_host 127.0.0.1 metacomm export "$output_directory" 2> /dev/null; }
write_table 4
echo 'date +%N' >> member.sh
run_table 127.0.0.{2,3}
require_success
steer_job 127.0.0.1 retry --units 0-3
run_table 127.0.0.{4,5}
require_success
export_results > current.csv
rm -rf disks/127.0.0.1/home/out

if [ -n "${CONTROL:-}" ]; then
  run_table 127.0.0.{4,5} --adopt
else
  run_table 127.0.0.{2,3} --adopt
  [ "$exit_status" = 2 ] && report_pass "refused: $(tail -n 1 127.0.0.1.log)"
fi
require_success
export_results | cmp -s - current.csv && report_pass "the adopted results are current"
report_failure "exit status 0 and discarded results"
