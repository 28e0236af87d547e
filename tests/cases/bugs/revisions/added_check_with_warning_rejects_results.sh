#!/bin/bash
# Promise: a check that is added on a resume applies to the saved results; only those that do not pass are computed again.
# Expected: a check that exits with status 0 passes on saved results, as it does in a new run, or the message names
#   its standard error as the cause.
# CONTROL=1 has a check without a warning.
source "$(dirname "$0")/../../lib/formats.sh"

check="$(select_variant 'echo "DeprecationWarning: old interface" >&2;' '') test -s flow.txt"
arguments=(--table table.csv --workers 1 --output-file flow.txt -- sh -c 'echo 1.5 > flow.txt')
run_job $hang_timeout --check "$check" "${arguments[@]}"
require_success "a new run with the check"
run_job $hang_timeout "${arguments[@]}"
require_success "the run without the check"
resume_job $hang_timeout --check "$check" "${arguments[@]}"
((exit_status == 0)) && report_pass "the saved result passes the added check"
grep -qE 'DeprecationWarning|standard error' stderr && report_pass "the refusal names the cause"
report_failure "exit status $exit_status: $(tail -n 1 stderr | cut -c 1-160)"
