#!/bin/bash
# During a cut, site s0 starts a member again, which truncates its file, and then s1 delivers the member's result.
# The user cancels, edits the script, and resumes with --accept-changes.
# Expected: every saved member has the file of its saved execution.
# CONTROL=1 does not cut the link.
source "$(dirname "$0")/../../lib/second_execution.sh"

cancel_second_execution :
echo '# A comment.' >> model.sh
resume_job $hang_timeout --accept-changes "${command[@]}"
report_complete_files
