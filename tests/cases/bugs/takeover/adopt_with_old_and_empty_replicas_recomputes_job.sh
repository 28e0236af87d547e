#!/bin/bash
# A table run with replicas finishes. The user resumes it with two other hosts, of which one is down, and cancels because the
# job waits. Then the output directory is lost. --adopt is refused with either pair of hosts, so the user lists all four.
# The empty replica is now preferred to the retired ones, which have every result, and RestoreRun refuses only if all are empty.
# The command has status 0, computes every unit again, and exports other results without a warning.
# Expected: the saved results, or a refusal, since saved results may be missing (docs/takeover.md).
# CONTROL=1 leaves both new hosts up.
source "$(dirname "$0")/../../lib/moved_replicas.sh"

if [ -n "${CONTROL:-}" ]; then
  run_table 127.0.0.{4,5}
  require_exit_status 0
else
  kill_host 127.0.0.5
  : > 127.0.0.1.log
  start_table 127.0.0.{4,5}
  wait_until $hang_timeout grep -q 'waiting for replica' 127.0.0.1.log || report_setup_error "the job does not wait for the replica"
  steer_job 127.0.0.1 cancel
  wait_for_exit $hang_timeout || report_setup_error "the command has not ended"
  restore_host 127.0.0.5
fi
remove_output_directory
# shellcheck disable=SC2119 # It needs no further settings.
write_settings
add_ssh_site a 9000 127.0.0.{2..5}
start_run 127.0.0.1 "${table_options[@]}" --adopt
wait_for_exit $hang_timeout || report_setup_error "--adopt has not ended"
[ "$exit_status" = 0 ] || report_pass "exit status $exit_status: $(tail -n 1 127.0.0.1.log)"
export_results | cmp -s - saved.csv && report_pass "the saved results are adopted"
report_failure "exit status 0 and other results; $(wc -l < started) executions of 4 units"
