#!/bin/bash
# The user corrects the variable MELT_FACTOR, which affects only the members with snow, and adds --recompute to the
# command for the first time. Any correction that metacomm does not detect has the same effect.
# Expected: every result has the corrected factor, or the command is refused.
# CONTROL=1 puts a member with snow first.
source "$(dirname "$0")/../../lib/serial.sh"

echo 'echo $(($1 + MELT_FACTOR * $2)) > flow.txt' > run.sh
(echo rain,snow; [ -z "${CONTROL:-}" ] || echo 1,1; printf '%s\n' 1,0 2,0 3,5 4,6 5,7) > table.csv
run_arguments=(--workers 1 --table table.csv --output-column flow=flow.txt --discard-stdout -- sh -e run.sh {rain} {snow})
MELT_FACTOR=1 run_job $hang_timeout "${run_arguments[@]}"
require_success "the first run"
MELT_FACTOR=3 resume_job $hang_timeout --recompute "${run_arguments[@]}"
report_job_outcome '$5 == $3 + 3 * $4' "still have the old factor after --recompute"
