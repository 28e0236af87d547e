#!/bin/bash
# A model appends to flow.txt, a declared output, and its wrapper then corrects the exponents with `sed -i`. The shared
# input has an old flow.txt, and the link latest.txt to it, which nothing reads. `run` warns that members do not get
# flow.txt, but each result begins with its rows.
# Expected: each result has only the member's own rows, or the member fails (docs/internals/tables.md).
# CONTROL=1 leaves out the link.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir model
[ -n "${CONTROL:-}" ] || ln -s flow.txt model/latest.txt
cat > model/run.sh <<'SCRIPT'
for day in 1 2; do echo "$1.0D+00" >> flow.txt; done
sed -i s/D/E/ flow.txt
SCRIPT
(cd model && sh -e run.sh 50) || report_setup_error "the serial run failed"
write_table 3
run_job $hang_timeout --workers 1 --table table.csv --shared-input model:. --output-column flow=flow.txt --discard-stdout \
  -- sh -e run.sh '{x}'
report_job_outcome "\$4 == \$3 \" \" \$3" "include the rows of the old flow.txt"
