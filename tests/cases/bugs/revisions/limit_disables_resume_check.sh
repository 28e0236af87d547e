#!/bin/bash
# The user limits a finished run to 10 of its 40 units, retries those, and resumes from a shell with another value of
# SCALE. The master selects unit 10 as the reference, but its ResultReader hides the units above the limit. It prints
# "unit 10 has no saved result", skips the check "because no checked worker was running", and ends with status 0. After
# `limit --undo`, the export has results of both values in one revision.
# Expected: status 2, as without the limit (docs/agreement.md).
# CONTROL=1 sets no limit.
source "$(dirname "$0")/../../lib/common.sh"

{ echo x; seq 40; } > table.csv
printf 'live_variables = ["SCALE"]\n[[site]]\nname = "lab"\nworkers = 2\n' > sites.toml
# shellcheck disable=SC2016 # The member's shell expands it.
options=(--config sites.toml --table table.csv --output-column value=- --discard-stdout -- sh -c 'echo $(({x} * SCALE))')
SCALE=1 run_job $hang_timeout "${options[@]}"
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
[ -n "${CONTROL:-}" ] || metacomm limit out 10 > /dev/null || report_setup_error "limit failed"
metacomm retry out --units 0-9 > /dev/null || report_setup_error "retry failed"
SCALE=2 resume_job $hang_timeout "${options[@]}"
((exit_status == 2)) && grep -q SCALE stderr && report_pass "the resume is refused"
metacomm limit out --undo > /dev/null
report_failure "exit status $exit_status; $(count_saved_rows out "\$4 == \$3") results have SCALE=1, and" \
  "$(count_saved_rows out "\$4 == 2 * \$3") have SCALE=2"
