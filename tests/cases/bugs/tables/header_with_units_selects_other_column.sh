#!/bin/bash
# An output has aligned columns under the header "Time  Stage  Flow (m3/s)", and times such as "2020-05-01 06:00".
# The header and the rows both have 4 words, so column=Flow saves the stages, with status 0.
# Expected: the flows, or a failure that names the key to add (docs/table-outputs.md).
# CONTROL=1 leaves the units out of the header. The members then fail, since the counts differ.
source "$(dirname "$0")/../../lib/serial.sh"

units=' (m3/s)'
[ -z "${CONTROL:-}" ] || units=
cat > model.sh <<SCRIPT
echo "Time                Stage    Flow$units"
echo "2020-05-01 06:00    99.5     \$1.0"
echo "2020-05-01 07:00    99.5     \$1.0"
SCRIPT
write_table 3
run_job $hang_timeout --workers 1 --table table.csv --output-column flow=-,column=Flow --discard-stdout -- sh model.sh '{x}'
report_job_outcome "\$4 == \$3 \" \" \$3" "have the stages in place of the flows"
