#!/bin/bash
# A resume with another value of SCALE is refused, and saves nothing. The user restores the value and finishes the job.
# That run, and every later export and verify, still warn that "this resume does not reproduce a saved result".
# Expected: no warning, since every result is correct ("A refused resume changes nothing", CHANGELOG.md).
# CONTROL=1 omits the refused resume.
source "$(dirname "$0")/../../lib/common.sh"

{ echo x; seq 12; } > table.csv
printf 'live_variables = ["SCALE"]\n[[site]]\nname = "lab"\nworkers = 2\n' > sites.toml
# shellcheck disable=SC2016 # The member's shell expands it.
options=(--config sites.toml --table table.csv --output-column value=- --discard-stdout -- sh -c 'echo $(({x} * SCALE))')
SCALE=1 run_job $hang_timeout "${options[@]}"
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
metacomm retry out --units 8-11 > /dev/null || report_setup_error "retry failed"
if [ -z "${CONTROL:-}" ]; then
  SCALE=2 resume_job $hang_timeout "${options[@]}"
  ((exit_status == 2)) || report_setup_error "the resume with SCALE=2 has exit status $exit_status"
fi
SCALE=1 resume_job $hang_timeout "${options[@]}"
((exit_status == 0 && $(count_saved_rows out "\$4 == \$3") == 12)) || report_setup_error "the last run has exit status $exit_status"
metacomm export out 2> export.log > /dev/null
metacomm verify out > verify.log 2>&1
paths=$(grep -l 'does not reproduce' stderr export.log verify.log | tr '\n' ' ')
[ -z "$paths" ] && report_pass "no command warns"
report_failure "all 12 results are correct, but these have the warning: $paths"
