#!/bin/bash
# A model prints four right-aligned columns of 10 characters. No name and no value has a space. "Discharge" has 9
# characters, and so have the volumes of the largest floods. Just those members fail: "has names and values with spaces".
# Expected: exit status 0, and the discharges of all members, as in 0.3.0.
# CONTROL=1 prints columns of 12 characters.
source "$(dirname "$0")/../../lib/common.sh"

width=10
[ -z "${CONTROL:-}" ] || width=12
cat > model.sh <<SCRIPT
printf '%${width}s%${width}s%${width}s%${width}s\n' Hour Discharge Stage Volume > flow.txt
for hour in 1 2 3; do printf '%${width}d%$width.2f%$width.2f%$width.2f\n' \$hour \$1 2.5 \$((\$1 * 40000)); done >> flow.txt
SCRIPT
printf '%s\n' x 1 2 3 4 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --output-column flow=flow.txt,column=Discharge --discard-stdout -- sh model.sh '{x}'
correct_count=$(count_saved_rows out "\$4 == \$3 \" \" \$3 \" \" \$3")
((correct_count >= 2)) || report_setup_error "exit status $exit_status: $(tail -n 1 stderr)"
((exit_status == 0 && correct_count == 4)) && report_pass "all 4 results are correct"
report_failure "exit status $exit_status, $correct_count of 4 results: $(metacomm export out 2> /dev/null | tail -n 1)"
