#!/bin/bash
# During a cut, site s0 starts a member again, which truncates its file, and then s1 delivers the member's result.
# The second execution then fails.
# Expected: every saved member has the file of its saved execution.
# CONTROL=1 does not cut the link.
source "$(dirname "$0")/../../lib/second_execution.sh"

start_second_execution "[ \$METACOMM_SITE != s0 ] || ! grep -qsx \$1 $barrier_path.repeated || ! mkdir $barrier_path.failed 2> /dev/null || exit 1"
release_barrier
wait_for_job
report_complete_files
