#!/bin/bash
# A table run with replicas finishes. The user resumes it with two other hosts that cannot be reached, as after a typing error,
# so the launch has status 2 and no master serves it. Then the output directory is lost. The old replicas have the only copy of
# the current results, but they were retired before the launch, so --adopt refuses them, and export fails on their hosts.
# Expected: "A refused resume changes nothing" (CHANGELOG.md), so --adopt with the old hosts restores the results.
# CONTROL=1 leaves out the failed launch.
source "$(dirname "$0")/../../lib/moved_replicas.sh"

if [ -z "${CONTROL:-}" ]; then
  kill_host 127.0.0.4
  kill_host 127.0.0.5
  run_table 127.0.0.{4,5}
  require_exit_status 2
fi
remove_output_directory
run_table 127.0.0.{2,3} --adopt
[ "$exit_status" = 0 ] || report_failure "exit status $exit_status: $(tail -n 1 127.0.0.1.log)"
export_results | cmp -s - saved.csv && report_pass "the saved results are adopted"
report_failure "exit status 0 and other results"
