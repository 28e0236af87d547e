#!/bin/bash
# The shared input has v1, v2 and the link latest -> v1. The model reads v1/rain.txt, and never uses the link. After the
# run, the user points latest to v2, and appends rows.
# Expected: status 0, with every member saved.
# CONTROL=1 leaves the link alone.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir -p model/v1 model/v2
echo 1 > model/v1/rain.txt
echo 2 > model/v2/rain.txt
ln -s v1 model/latest
echo 'echo $(($1 * $(cat v1/rain.txt))) > flow.txt' > model/run.sh
run_arguments=(--workers 2 --table table.csv --shared-input model:. --output-column flow=flow.txt --discard-stdout
  -- sh -e run.sh '{x}')
write_table 4
run_job $hang_timeout "${run_arguments[@]}"
require_success "the first run"
[ -n "${CONTROL:-}" ] || ln -sfn v2 model/latest
write_table 8
resume_job $hang_timeout --append "${run_arguments[@]}"
((exit_status == 0 && $(count_saved_rows out '$4 == $3') == 8)) && report_pass "all 8 results are correct"
report_failure "exit status $exit_status: $(tail -n 1 stderr)"
