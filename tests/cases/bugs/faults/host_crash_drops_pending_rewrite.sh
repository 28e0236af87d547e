#!/bin/bash
# During a cut, site s0 starts a member again, which truncates its file, and then s1 delivers the member's result.
# The worker and the gateway of s0 then die together, as in a host's crash.
# Expected: every saved member has the file of its saved execution.
# CONTROL=1 does not cut the link.
source "$(dirname "$0")/../../lib/second_execution.sh"

start_second_execution :
if ! is_control; then
  read -ra pids <<< "$(list_pids out "process['site'] == 's0' and process['role'] in ('worker', 'gateway')")"
  kill -STOP "${pids[@]}" && kill -KILL "${pids[@]}" || report_setup_error "the processes of s0 were not killed"
  require_complete_files "after the crash"
fi
release_barrier
wait_for_job
report_complete_files
