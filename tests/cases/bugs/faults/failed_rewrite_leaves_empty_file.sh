#!/bin/bash
# During a cut, site s0 starts a member again, which truncates its file, and then s1 delivers the member's result.
# The user cancels. In the resume, that member fails, since the licence server is away. It is retried afterwards.
# Expected: every saved member has the file of its saved execution.
# CONTROL=1 does not cut the link.
source "$(dirname "$0")/../../lib/second_execution.sh"

cancel_second_execution "[ ! -e $barrier_path.outage ] || exit 1"
is_control || touch barrier.outage
resume_job $hang_timeout "${command[@]}"
require_complete_files "after the outage"
is_control || ((exit_status == 1)) || report_failure "the resume has exit status $exit_status during the outage"
rm -f barrier.outage
metacomm retry out > /dev/null 2>&1
resume_job $hang_timeout "${command[@]}"
report_complete_files
