#!/bin/bash
# While a table job runs model/run.sh, the user saves a note in ./model, which no member reads. The user then repeats
# the command with more workers.
# Expected: the workers are added.
# CONTROL=1 saves no note.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir model
echo 'sleep 0.2; echo "$1"' > model/run.sh
write_table 2000
run_table() { metacomm run --quiet --workers "$1" --output out --table table.csv -- sh model/run.sh '{x}'; }
has_extension_ended() { [ -s exit_status ] || has_status out "status['sites'][0]['worker_count'] == 2"; }

run_table 1 &
wait_for_saved_count out 1
[ -n "${CONTROL:-}" ] || echo 'calibrate next' > model/notes.txt
{ run_table 2 2> stderr; echo $? > exit_status; } &
wait_until $hang_timeout has_extension_ended || report_setup_error "the second command has had no effect"
[ -s exit_status ] || report_pass "the job has 2 workers"
report_failure "exit status $(cat exit_status): $(tail -n 1 stderr)"
