#!/bin/bash
# During a cut, site s0 starts a member again, which truncates its file, and then s1 delivers the member's result.
# The user cancels and resumes the job.
# Expected: the saved results stay, and every saved member has the file of its saved execution.
# CONTROL=1 does not cut the link.
source "$(dirname "$0")/../../lib/second_execution.sh"

cancel_second_execution :
export_saved_rows old_rows.csv
resume_job $hang_timeout "${command[@]}"
export_saved_rows new_rows.csv
! grep -qvxFf new_rows.csv old_rows.csv || report_failure "the resume has replaced saved results"
report_complete_files
