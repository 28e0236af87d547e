#!/bin/bash
# A job of 200 units is complete. The user gives `retry --units 0-99`, as in docs/revisions.md, and resumes in a shell
# in which RAIN_SCALE, which the model reads, has another value.
# Expected: status 2, "does not reproduce a saved result".
# CONTROL=1 retries the units 100 to 199.
source "$(dirname "$0")/../../lib/common.sh"

{ echo x; seq 1 200; } > table.csv
printf 'order = "id"\n[[site]]\nname = "lab"\nworkers = 1\n' > sites.toml
sed -i '1i live_variables = ["RAIN_SCALE"]' sites.toml
arguments=(--config sites.toml --table table.csv --output-column y=- --discard-stdout -- sh -c 'echo $(({x} * RAIN_SCALE))')
RAIN_SCALE=5 run_job $hang_timeout "${arguments[@]}"
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"

metacomm retry out --units $([ -n "${CONTROL:-}" ] && echo 100-199 || echo 0-99) > /dev/null || report_setup_error "retry has failed"
RAIN_SCALE=7 resume_job $hang_timeout "${arguments[@]}"
old_count=$(count_saved_rows out '$4 == 5 * $3')
new_count=$(count_saved_rows out '$4 == 7 * $3')
summary="exit status $exit_status; $old_count results have RAIN_SCALE=5, and $new_count have 7; $(wc -l < stderr) lines of messages"
((exit_status == 0 && old_count > 0 && new_count > 0)) && report_failure "$summary"
report_pass "$summary"
