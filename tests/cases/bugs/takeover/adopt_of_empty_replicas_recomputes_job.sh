#!/bin/bash
# A table run with replicas finishes. The user resumes it with two other hosts, of which one is down, and cancels because the
# job waits. The other new replica has the run's id and an empty log. Then the output directory is lost, the host is back, and
# the user repeats the command with --adopt. It has status 0, and computes every unit again, although no master
# has ever served the new replicas. The old replicas are intact, and --adopt with them says to use the new hosts.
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
start_table 127.0.0.{4,5} --adopt
wait_for_exit $hang_timeout
[ "$exit_status" = 0 ] || report_pass "exit status $exit_status: $(tail -n 1 127.0.0.1.log)"
export_results | cmp -s - saved.csv && report_pass "the saved results are adopted"
report_failure "exit status 0 and other results; $(wc -l < started) executions of 4 units"
