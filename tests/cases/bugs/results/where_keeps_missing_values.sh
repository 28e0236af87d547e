#!/bin/bash
# A scalar output declares missing=-9999, and the CSV export shows -9999 for two members. The user leaves those out with
# --where 'peak!=-9999', and lists them with --where 'peak=-9999'.
# Expected: no exported row contradicts its condition: 3 and 2 rows, or a refusal.
# CONTROL=1 does not declare the marker.
source "$(dirname "$0")/../../lib/common.sh"

printf '%s\n' x 1 -9999 3 -9999 5 > table.csv
output=peak=-,shape=scalar$([ -n "${CONTROL:-}" ] || echo ,missing=-9999)
run_job $hang_timeout --workers 2 --table table.csv --output-column "$output" --discard-stdout -- echo '{x}'
((exit_status == 0)) || report_setup_error "the run has exit status $exit_status"
(($(count_saved_rows out '$4 == -9999') == 2)) || report_setup_error "the export does not show the marker"

metacomm export out --where 'peak!=-9999' > export.csv 2> /dev/null || report_pass "the condition is refused"
marker_count=$(awk -F, '$4 == -9999' export.csv | wc -l)
((marker_count == 0)) && report_pass "no row of the selection has -9999"
report_failure "--where 'peak!=-9999' exports $marker_count rows whose peak is -9999"
