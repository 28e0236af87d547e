#!/bin/bash
# A finished table run is restored from a backup of log/, job/ and run_id.json, so it lacks table.bin, which `run` is to
# rewrite. That resume also has a new --check, which one saved result does not pass.
# Expected: status 2, for the check or for the missing file.
# CONTROL=1 keeps table.bin.
source "$(dirname "$0")/../../lib/common.sh"

printf '%s\n' x 1 2 3 > table.csv
arguments=(--workers 2 --table table.csv -- printf %s '{x}')
run_job $hang_timeout "${arguments[@]}"
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
[ -n "${CONTROL:-}" ] || rm -f out/table*.bin

resume_job $hang_timeout --check 'grep -qv 2' "${arguments[@]}"
((exit_status == 0 && $(count_saved_rows out '$4 == 2') == 1)) &&
  report_failure "the resume has status 0, and the result that does not pass the check is still saved"
report_pass "the resume has exit status $exit_status"
