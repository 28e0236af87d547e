#!/bin/bash
# A cell names basin/model.nam, and basin also has model.lst from a run by hand. Each member overwrites its copy of that
# listing, and then extracts the result from it. The user runs the model by hand once more, and appends rows.
# Expected: status 0, with every member saved.
# CONTROL=1 omits the second run by hand.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir basin
echo 10 > basin/model.nam
cat > run.sh <<'SCRIPT'
echo "flow $(($1 * $(cat "$2")))" > basin/model.lst
cut -d ' ' -f 2 basin/model.lst > flow.txt
SCRIPT
sh run.sh 1 basin/model.nam
write_rows() { (echo x,control_file; seq -f %g,basin/model.nam "$1") > table.csv; }
run_arguments=(--workers 2 --table table.csv --output-column flow=flow.txt --discard-stdout
  -- sh -e run.sh '{x}' '{control_file}')
write_rows 4
run_job $hang_timeout "${run_arguments[@]}"
require_success "the first run"
[ -n "${CONTROL:-}" ] || sh run.sh 5 basin/model.nam
write_rows 8
resume_job $hang_timeout --append "${run_arguments[@]}"
((exit_status == 0 && $(count_saved_rows out '$5 == 10 * $3') == 8)) && report_pass "all 8 results are correct"
report_failure "exit status $exit_status: $(tail -n 1 stderr)"
