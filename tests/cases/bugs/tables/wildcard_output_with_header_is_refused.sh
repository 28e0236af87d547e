#!/bin/bash
# A model's directory has gauge_outlet.csv with only a header line, and has never run. The model appends its rows to each
# gauge_*.csv that it finds. Every member fails, and is told to remove the file, without which the model writes nothing.
# Expected: exit status 0, as in 0.3.0: the staged file has no old values.
# CONTROL=1 stages an empty file, and the model writes the header.
source "$(dirname "$0")/../../lib/common.sh"

mkdir model
echo flow > model/gauge_outlet.csv
[ -z "${CONTROL:-}" ] || : > model/gauge_outlet.csv
cat > model/run.sh <<'SCRIPT'
for path in gauge_*.csv; do [ -s "$path" ] || echo flow >> "$path"; echo "$1" >> "$path"; done
SCRIPT
printf '%s\n' x 1 2 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --shared-input model:. --output-column 'flow=gauge_*.csv,column=flow' \
  --discard-stdout -- sh -e run.sh '{x}'
correct_count=$(count_saved_rows out "\$4 == \$3")
((exit_status == 0 && correct_count == 2)) && report_pass "both results are correct"
report_failure "exit status $exit_status: $(metacomm export out 2> /dev/null | tail -n 1)"
