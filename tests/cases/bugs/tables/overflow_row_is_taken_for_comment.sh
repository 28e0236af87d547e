#!/bin/bash
# A formatter has written ####### for a value that is too wide for the first column of a CSV output.
# Expected: the flows of all three rows, or a failure.
# CONTROL=1 has a number there.
source "$(dirname "$0")/../../lib/serial.sh"

volume='#######'
[ -z "${CONTROL:-}" ] || volume=20
printf '%s\n' '########' volume,flow 10,1.5 "$volume,2.5" '########' '## 7' 30,3.5 > flow.csv
write_table 1
run_job $hang_timeout --workers 1 --table table.csv --output-column flow=-,column=flow --discard-stdout -- sh -c "cat \$1" '{x}' flow.csv
report_job_outcome "\$4 == \"1.5 2.5 3.5\"" "lack a row"
