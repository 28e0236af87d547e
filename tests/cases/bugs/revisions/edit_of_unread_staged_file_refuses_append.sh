#!/bin/bash
# The shared input has one forcing file per basin, and each member archives its output in a file of its own. After the
# members of basin 1 are saved, the user corrects basin 2's file, which none of them has read, and appends its rows.
# Expected: status 0, with every member saved.
# CONTROL=1 corrects the file before the first run.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir model archive
echo 1 > model/basin_1.txt
echo "$([ -n "${CONTROL:-}" ] && echo 2 || echo 0)" > model/basin_2.txt
echo "cat basin_\$2.txt > flow.txt; cp flow.txt $PWD/archive/flow_\$1.txt" > model/run.sh
touch -d '1 hour ago' model/*
(echo x,basin; seq -f %g,1 6) > table.csv
run_arguments=(--workers 2 --table table.csv --shared-input model:. --output-column flow=flow.txt --discard-stdout
  -- sh -e run.sh '{x}' '{basin}')
run_job $hang_timeout "${run_arguments[@]}"
require_success "the first run"
sleep 1
[ -n "${CONTROL:-}" ] || echo 2 > model/basin_2.txt
seq -f %g,2 7 12 >> table.csv
resume_job $hang_timeout --append "${run_arguments[@]}"
((exit_status == 0 && $(count_saved_rows out '$5 == $4') == 12)) && report_pass "all 12 results are correct"
report_failure "exit status $exit_status: $(tail -n 1 stderr)"
