#!/bin/bash
# A cell names the control file basin/model.nam, so the member gets the directory around it. The model reads
# basin/recharge.txt, which the control file names. After the run, the user edits recharge.txt and appends rows.
# Expected: status 2, with the name of the file or of the units.
# CONTROL=1 lets the cell name the directory.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir basin
echo recharge.txt > basin/model.nam
echo 1 > basin/recharge.txt
cat > run.sh <<'SCRIPT'
directory=${2%/model.nam}
echo $(($1 * $(cat "$directory/$(cat "$directory/model.nam")"))) > heads.txt
SCRIPT
write_rows() { (echo x,control_file; seq -f "%g,basin$([ -n "${CONTROL:-}" ] || echo /model.nam)" "$1") > table.csv; }
run_arguments=(--workers 2 --table table.csv --output-column head=heads.txt --discard-stdout -- sh -e run.sh {x} {control_file})
write_rows 4
run_job $hang_timeout "${run_arguments[@]}"
require_success "the first run"

echo 2 > basin/recharge.txt
write_rows 8
resume_job $hang_timeout --append "${run_arguments[@]}"
report_job_outcome '$5 == 2 * $3' "come from the old recharge.txt, and the others from the new"
