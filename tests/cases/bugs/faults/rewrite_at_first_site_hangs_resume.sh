#!/bin/bash
# During a cut, site s0 starts a member again, which truncates its file, and then s1 delivers the member's result.
# The member's solver converges at s1, but loops at s0.
# Expected: the job ends, and every saved member has the file of its saved execution.
# CONTROL=1 does not cut the link.
source "$(dirname "$0")/../../lib/second_execution.sh"

start_second_execution "[ \$METACOMM_SITE != s0 ] || while grep -qsx \$1 $barrier_path.repeated; do compute; done"
release_barrier
wait_for_job
report_complete_files
