#!/bin/bash
# The origin is lost, and a replica finishes the table run. The origin returns with its disk. The user repeats the
# command there to get the results, and adds a --check that every result passes.
# Expected: every saved result is kept, at most after one repetition of the command.
# CONTROL=1 adds no check.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

write_settings
add_ssh_site a 9000 127.0.0.{2..4}
member_seconds=0.1 write_table 200
hold_rows 150
sed -i '$s|.*|echo "done $(od -An -N8 -tx8 /dev/urandom)"|' member.sh
start_run 127.0.0.1 "${table_options[@]}"
wait_for_takeover_availability 127.0.0.1
kill_host 127.0.0.1
release_units
wait_for_host_status 127.0.0.4 "status['state'] == 'complete'"
export_results() { run_on_host $1 metacomm export "$output_directory" 2> /dev/null | grep ,saved,; }
export_results 127.0.0.4 > saved.csv
(($(wc -l < saved.csv) == 200)) || report_setup_error "the replica does not export 200 results"
has_no_processes() { [ -z "$(list_host_pids 127.0.0.4)" ]; }
wait_until $hang_timeout has_no_processes

restore_host 127.0.0.1
[ -n "${CONTROL:-}" ] || table_options+=(--check 'grep -q done')
start_run 127.0.0.1 "${table_options[@]}"
wait_for_exit $hang_timeout || report_setup_error "run has not ended"
if grep -q 'repeat this command' 127.0.0.1.log; then
  start_run 127.0.0.1 "${table_options[@]}"
  wait_for_exit $hang_timeout || report_setup_error "the repeated run has not ended"
fi
[ $exit_status = 0 ] || report_failure "exit status $exit_status: $(tail -n 1 127.0.0.1.log)"
export_results 127.0.0.1 > resumed.csv
replaced_count=$(grep -cvxFf resumed.csv saved.csv)
((replaced_count == 0)) && report_pass "every saved result was kept"
report_failure "exit status 0, and $replaced_count of 200 saved results were replaced; run printed $(wc -l < 127.0.0.1.log) lines"
