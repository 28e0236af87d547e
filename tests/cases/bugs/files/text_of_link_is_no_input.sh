#!/bin/bash
# Members take a setting from the text of a symbolic link, whose target does not exist. The link changes before a resume.
# Expected: one setting in all results, or a refusal.
# CONTROL=1 has the setting in a file.
# Expected failure: open
source "$(dirname "$0")/../../lib/serial.sh"

reader=readlink
[ "${CONTROL:-0}" != 1 ] || reader="cat"
set_scenario() { if [ $reader = cat ]; then echo "$1" > scenario; else ln -sfn "$1" scenario; fi; }
command=(--workers 1 --table table.csv --append --output-column 'level=-,shape=scalar' --discard-stdout -- sh -c "$reader '$PWD/scenario' # {x}")
set_scenario 10
write_table 2
run_job "$hang_timeout" "${command[@]}"
require_success "the first run"
set_scenario 20
write_table 4
resume_job "$hang_timeout" "${command[@]}"
report_job_outcome "\$4 == 10" "have the new setting"
