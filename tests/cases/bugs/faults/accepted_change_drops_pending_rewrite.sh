#!/bin/bash
# A second execution of a saved member is stuck after it has truncated the member's file. The user cancels, edits the script, and
# resumes with --accept-changes. The master drops the logged rewrite, since the result is of an earlier revision, and says nothing.
# Expected: a complete file, or an error or a warning that names the member.
# CONTROL=1 does not cut the link.
source "$(dirname "$0")/../../lib/rewrite.sh"

cancel_second_execution :
echo '# A comment.' >> model.sh
resume_job 20 --accept-changes "${command[@]}"
report_empty_files
