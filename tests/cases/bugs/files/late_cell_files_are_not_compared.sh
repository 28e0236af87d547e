#!/bin/bash
# The first 100 members have no dam breach, so their cell is "none"; the others name the file breach.txt. After the run,
# the user edits that file and appends rows that name it too.
# Expected: status 2, naming the file or its units.
# CONTROL=1 has 99 rows with "none".
source "$(dirname "$0")/../../lib/common.sh"

printf '#!/bin/sh\nif [ "$1" = none ]; then echo 0; else cat "$1"; fi\n' > model.sh
chmod +x model.sh
echo 5 > breach.txt
{ echo breach; yes none | head -$([ -n "${CONTROL:-}" ] && echo 99 || echo 100); yes breach.txt | head -3; } > table.csv
arguments=(--workers 2 --table table.csv --output-column y=- --discard-stdout -- ./model.sh '{breach}')
run_job $hang_timeout "${arguments[@]}"
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"

echo 7 > breach.txt
yes breach.txt | head -3 >> table.csv
resume_job $hang_timeout --append "${arguments[@]}"
old_count=$(count_saved_rows out '$4 == 5')
new_count=$(count_saved_rows out '$4 == 7')
summary="exit status $exit_status; $old_count results have the old file, and $new_count the new one"
((exit_status != 2 && old_count > 0 && new_count > 0)) && report_failure "$summary"
report_pass "$summary"
