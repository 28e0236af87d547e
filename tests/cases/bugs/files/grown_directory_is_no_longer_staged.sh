#!/bin/bash
# The command names catchment/run.sh, so members get the files beside it. The script reads calibration.txt there. After
# the run, the user saves 1,000 plots in catchment/plots, and appends rows.
# Expected: status 0 with the calibrated values, as in a serial loop; or status 2 with a message that names the directory's size.
# CONTROL=1 saves 10 plots.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir -p catchment/plots
echo 3 > catchment/calibration.txt
echo 'echo $(($1 * $(cat catchment/calibration.txt))) > flow.txt' > catchment/run.sh
run_arguments=(--workers 2 --table table.csv --output-column flow=flow.txt --discard-stdout -- sh -e catchment/run.sh {x})
write_table 4
run_job $hang_timeout "${run_arguments[@]}"
require_success "the first run"
(cd catchment/plots && seq -f %g.png "$([ -n "${CONTROL:-}" ] && echo 10 || echo 1000)" | xargs touch)
write_table 8
resume_job $hang_timeout --append "${run_arguments[@]}"
((exit_status == 0 && $(count_saved_rows out '$4 == 3 * $3') == 8)) && report_pass "all 8 results are correct"
((exit_status == 2)) && grep -qE 'catchment.*(entries|files|GiB)' stderr && report_pass "refused: $(tail -n 1 stderr)"
report_failure "exit status $exit_status (124 is the timeout of $hang_timeout s), with $(count_saved_rows out) of 8 members saved"
