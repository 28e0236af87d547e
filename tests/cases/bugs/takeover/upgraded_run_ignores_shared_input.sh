#!/bin/bash
# A finished table run of release 0.2.0 is opened by repeating its command with this release. The user then edits a
# shared input that every member has read, and appends rows.
# Expected: status 2, as without the repeated command, and as in release 0.2.0.
# CONTROL=1 does not repeat the command before the edit.
source "$(dirname "$0")/../../lib/common.sh"

printf '%s\n' x 1 2 3 > table.csv
echo 5 > factor.txt
arguments=(--workers 2 --table table.csv --shared-input factor.txt -- sh -c 'printf %s $(({x} * $(cat factor.txt)))')
# The archive has the directory ./out, as release 0.2.0 wrote it with these files and arguments.
tar -xf "$cases_directory/../released_runs/0.2.0/shared_input_finished.tar.xz" || report_setup_error "tar failed"
if [ -z "${CONTROL:-}" ]; then
  resume_job $hang_timeout "${arguments[@]}"
  ((exit_status == 0)) || report_setup_error "the repeated command has exit status $exit_status"
fi

echo 7 > factor.txt
printf '%s\n' 4 5 >> table.csv
resume_job $hang_timeout --append "${arguments[@]}"
old_count=$(count_saved_rows out '$4 == 5 * $3')
new_count=$(count_saved_rows out '$4 == 7 * $3')
summary="exit status $exit_status; $old_count results have the old shared input, and $new_count the new one"
((exit_status != 2 && old_count > 0 && new_count > 0)) && report_failure "$summary"
report_pass "$summary"
