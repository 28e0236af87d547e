#!/bin/bash
# A column has "none" in its first 100 rows, and the name of a file in the last. After the run, the user corrects that
# file and resumes with --accept-changes.
# Expected: "a resume treats a changed one like a changed row", so that member runs again.
# CONTROL=1 has only 99 rows before it.
source "$(dirname "$0")/../../lib/serial.sh"

row_count=100
[ -z "${CONTROL:-}" ] || row_count=99
(echo levee; yes none | head -n $row_count; echo levee.txt) > table.csv
cat > model.sh <<'SCRIPT'
[ "$1" = none ] || cat "$1"
SCRIPT
printf 1 > levee.txt
run_job $hang_timeout --workers 2 --table table.csv -- sh model.sh '{levee}'
require_success "the first run"
printf 2 > levee.txt
resume_job $hang_timeout --workers 2 --accept-changes --table table.csv -- sh model.sh '{levee}'
report_job_outcome '$3 == "none" || $4 == 2' "come from the old levee.txt"
