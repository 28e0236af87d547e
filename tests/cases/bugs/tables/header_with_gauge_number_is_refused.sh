#!/bin/bash
# As in tables/wildcard_output_with_header_is_refused, but the header has a gauge's number.
# Expected: exit status 0, as in 0.3.0.
# CONTROL=1 stages an empty file, and the model writes the header.
source "$(dirname "$0")/../../lib/common.sh"

mkdir model
echo flow,07154500 > model/gauge_outlet.csv
[ -z "${CONTROL:-}" ] || : > model/gauge_outlet.csv
cat > model/run.sh <<'SCRIPT'
for path in gauge_*.csv; do [ -s "$path" ] || echo flow,07154500 >> "$path"; echo "$1,0" >> "$path"; done
SCRIPT
printf '%s\n' x 1 2 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --shared-input model:. --output-column 'flow=gauge_*.csv,column=flow' \
  --discard-stdout -- sh -e run.sh '{x}'
correct_count=$(count_saved_rows out "\$4 == \$3")
((exit_status == 0 && correct_count == 2)) && report_pass "both results are correct"
report_failure "exit status $exit_status: $(metacomm export out 2> /dev/null | tail -n 1)"
