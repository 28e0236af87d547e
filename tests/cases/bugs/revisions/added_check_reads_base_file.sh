#!/bin/bash
# The shared model directory still has model.lst of a manual run, with "Normal termination". Each member overwrites it,
# and one member diverges with exit status 0. The user resumes with the --check of docs/tables.md, which reads
# model.lst.
# Expected: status 2, "does not pass the added --check ... or lacks a file that the check reads".
# CONTROL=1 has no model.lst in the shared directory.
source "$(dirname "$0")/../../lib/common.sh"

mkdir model
echo 10 > model/factor.txt
[ -n "${CONTROL:-}" ] || echo "Normal termination" > model/model.lst
printf '%s\n' x 1 2 3 4 > table.csv
arguments=(--workers 2 --table table.csv --shared-input model:. --output-column y=y.txt --discard-stdout -- sh -c '
  if [ {x} = 3 ]; then echo "Solver diverged" > model.lst; echo 0 > y.txt
  else echo "Normal termination" > model.lst; echo $(({x} * $(cat factor.txt))) > y.txt; fi')
run_job $hang_timeout "${arguments[@]}"
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"

resume_job $hang_timeout --check 'grep -q "Normal termination" model.lst' "${arguments[@]}"
diverged_count=$(count_saved_rows out '$4 == 0')
((exit_status == 0 && diverged_count > 0)) &&
  report_failure "the resume with --check has status 0, and the diverged member is still saved"
report_pass "the resume with --check has exit status $exit_status"
