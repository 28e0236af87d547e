#!/bin/bash
# A finished table run gets `metacomm limit 4`, is resumed with an added --check, and gets `limit --undo`. The saved
# result of unit 6 does not pass that check.
# Expected: a run with the check is refused, or unit 6 does not stay saved.
# CONTROL=1 sets no limit.
source "$(dirname "$0")/../../lib/common.sh"

printf '%s\n' x 1 2 3 4 5 6 7 8 > table.csv
printf '#!/bin/sh\nif [ "$1" = 7 ]; then printf DIVERGED; else printf converged; fi\n' > model
chmod +x model
resume_table() { resume_job $hang_timeout --workers 2 --table table.csv "$@" -- ./model '{x}'; }

resume_table
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
[ -n "${CONTROL:-}" ] || metacomm limit out 4 || report_setup_error "limit failed"
resume_table --check 'grep -q converged'
metacomm limit out --undo || report_setup_error "limit --undo failed"
resume_table --check 'grep -q converged'
rejected_count=$(count_saved_rows out '$4 == "DIVERGED"')
summary="the last run with --check has exit status $exit_status, and $rejected_count saved results do not pass it"
((exit_status == 0 && rejected_count > 0)) && report_failure "$summary"
report_pass "$summary"
