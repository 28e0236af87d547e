#!/bin/bash
# Cells name rainfall files. After the run, the user corrects one file, also adds an option to the command, and resumes
# with --accept-changes.
# Expected: the member of the corrected file runs again, as it does without the added option.
# CONTROL=1 keeps the command.
source "$(dirname "$0")/../../lib/common.sh"

for index in 1 2 3; do echo $index > rain$index.txt; done
printf '%s\n' rain rain{1..3}.txt > table.csv
arguments=(--workers 2 --table table.csv --output-column y=- --discard-stdout -- cat '{rain}')
run_job $hang_timeout "${arguments[@]}"
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"

echo 20 > rain2.txt
resume_job $hang_timeout --accept-changes "${arguments[@]}" $([ -n "${CONTROL:-}" ] || echo -u)
((exit_status == 0)) || report_setup_error "the resume has exit status $exit_status"
(($(count_saved_rows out '$3 == "rain2.txt" && $4 == 20') == 1)) && report_pass "the member has the corrected file's result"
report_failure "status 0, and the export has $(metacomm export out 2> /dev/null | grep rain2), although rain2.txt has 20"
