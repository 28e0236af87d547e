#!/bin/bash
# The user copies a stopped job's output directory, and resumes the copy with the job directory inside it: `metacomm run
# --job out_copy/job --output out_copy`.
# Expected: status 0, and 6 results in the copy.
# CONTROL=1 moves the directory instead.
source "$(dirname "$0")/../../lib/common.sh"

printf '%s\n' x 1 2 3 > table.csv
arguments=(--table table.csv -- printf %s '{x}')
run_job $hang_timeout --workers 2 "${arguments[@]}"
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
if [ -n "${CONTROL:-}" ]; then mv out out_copy; else cp -a out out_copy; fi

printf '%s\n' 4 5 6 >> table.csv
for _ in 1 2; do
  timeout -k 5 $hang_timeout metacomm run --quiet --job out_copy/job --output out_copy --append "${arguments[@]}" 2> stderr
  exit_status=$?
done
saved_count=$(count_saved_rows out_copy)
((exit_status == 0 && saved_count == 6)) && report_pass "the directory has 6 results"
report_failure "exit status $exit_status and $saved_count of 6 results: $(tail -n 1 stderr)"
