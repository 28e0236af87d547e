#!/bin/bash
# A model prints four right-aligned columns of 10 characters, as in tables/aligned_column_is_refused_as_ambiguous.sh. The
# first name has a degree sign, which takes two bytes. Alignment is tested in bytes, so the members with the largest
# volumes fail: "has names and values with spaces".
# Expected: exit status 0, and the discharges of all members, as in 0.3.0.
# CONTROL=1 has "_" in place of the degree sign.
source "$(dirname "$0")/../../lib/common.sh"

name='Temp°C'
[ "${CONTROL:-0}" != 1 ] || name=Temp_C
cat > model.sh <<SCRIPT
echo '    $name Discharge     Stage    Volume' > flow.txt
for hour in 1 2 3; do printf '%10d%10.2f%10.2f%10.2f\n' \$hour \$1 2.5 \$((\$1 * 40000)); done >> flow.txt
SCRIPT
printf '%s\n' x 1 2 3 4 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --output-column flow=flow.txt,column=Discharge --discard-stdout -- sh model.sh '{x}'
correct_count=$(count_saved_rows out "\$4 == \$3 \" \" \$3 \" \" \$3")
((correct_count >= 2)) || report_setup_error "exit status $exit_status: $(tail -n 1 stderr)"
((exit_status == 0 && correct_count == 4)) && report_pass "all 4 results are correct"
report_failure "exit status $exit_status, $correct_count of 4 results: $(metacomm export out 2> /dev/null | tail -n 1)"
