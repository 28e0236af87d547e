#!/bin/bash
# The wrapper runs `make`, which derives grid.txt from dem.txt, and then the model. The model's directory has an earlier
# grid.txt. After the first run the user corrects dem.txt, and repeats the command with --recompute.
# Expected: the values of the same wrapper in the directory itself, where make rebuilds grid.txt; or a refusal.
# CONTROL=1 removes grid.txt from the directory before the second run.
source "$(dirname "$0")/../../lib/serial.sh"
command -v make > /dev/null || report_setup_error "make is not installed"

mkdir model
echo 1 > model/dem.txt
printf 'grid.txt: dem.txt\n\tcp dem.txt grid.txt\n' > model/Makefile
echo 'make -s; echo $(($1 * $(cat grid.txt))) > flow.txt' > model/run.sh
make -s -C model
touch -d '2 days ago' model/dem.txt
touch -d '1 day ago' model/grid.txt
write_table 4
run_arguments=(--workers 2 --table table.csv --shared-input model:. --output-column flow=flow.txt --discard-stdout
  -- sh -e run.sh {x})
run_job $hang_timeout "${run_arguments[@]}"
require_success "the first run"

echo 7 > model/dem.txt
[ -z "${CONTROL:-}" ] || rm model/grid.txt
cp -a model serial_model && (cd serial_model && sh -e run.sh 1 && [ "$(cat flow.txt)" = 7 ]) ||
  report_setup_error "the serial run does not use the corrected dem.txt"
resume_job $hang_timeout --recompute "${run_arguments[@]}"
report_job_outcome '$4 == 7 * $3' "come from the old dem.txt after --recompute"
