#!/bin/bash
# A table run with --input is complete. The user adds a row, and has also edited a saved member's file, so the run with
# --append is refused. The user restores the file and the table.
# Expected: "a refused resume changes nothing": `verify` succeeds, and so does the original command.
# CONTROL=1 causes the refusal by an edited row instead.
source "$(dirname "$0")/../../lib/serial.sh"

write_inputs() { for row in 1 2 3 4 5; do echo $row > rain_$row.txt; done; }
arguments=(--workers 2 --table table.csv --input 'rain_{x}.txt:rain.txt' -- cat rain.txt)
write_inputs
write_table 4
run_job $hang_timeout "${arguments[@]}"
require_success "the first run"

write_table 5
if [ -n "${CONTROL:-}" ]; then sed -i s/1/2/ table.csv; else echo 100 > rain_1.txt; fi
resume_job $hang_timeout --append "${arguments[@]}"
((exit_status == 2)) || report_setup_error "the resume with an edit has exit status $exit_status"

write_inputs
write_table 4
metacomm verify out > verify.log
verify_status=$?
resume_job $hang_timeout "${arguments[@]}"
summary="verify has exit status $verify_status, and the original command $exit_status"
((verify_status == 0 && exit_status == 0)) && report_pass "$summary"
report_failure "$summary: $(tail -n 1 stderr)"
