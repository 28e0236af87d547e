#!/bin/bash
# A model appends one line for each day to flow_GAUGE.txt, which a wildcard declares as an output. It has run once in
# its directory, which is the shared input. Each member gets the old file, and saves its rows before its own.
# Expected: old versions of declared outputs are left out (docs/table-members.md), or the member fails.
# CONTROL=1 declares the output by its full name.
source "$(dirname "$0")/../../lib/serial.sh"

pattern='flow_*.txt'
[ -z "${CONTROL:-}" ] || pattern=flow_outlet.txt
mkdir model
cat > model/run.sh <<'SCRIPT'
for day in 1 2; do echo "$1" >> flow_outlet.txt; done
SCRIPT
(cd model && sh -e run.sh 50) || report_setup_error "the serial run failed"
write_table 3
run_job $hang_timeout --workers 1 --table table.csv --shared-input model:. --output-column "flow=$pattern" --discard-stdout \
  -- sh -e run.sh '{x}'
report_job_outcome "\$4 == \$3 \" \" \$3" "include the rows of the old flow_outlet.txt"
