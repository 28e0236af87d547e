#!/bin/bash
# A model joins its fields with two spaces, under the header "Timestamp  Rain  Stage  Flow (m3/s)". The time stamps have a
# space. If the words of any one row happen to start or end where the header's do, the check for spaced fields is skipped
# for the whole file, and column=Stage saves the rain.
# Expected: the stages 1.5 1.6, or a failure.
# CONTROL=1 names the first column "Time", so that no row is aligned.
source "$(dirname "$0")/../../lib/common.sh"

name=Timestamp
[ "${CONTROL:-0}" != 1 ] || name=Time
printf '%s  Rain  Stage  Flow (m3/s)\n2020-05-01 06:00  0.25  1.50  12.50\n2020-05-01 07:00  10.35  1.60  130.50\n' "$name" > flow.txt
printf '%s\n' x 1 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --output-column stage=result.txt,column=Stage --discard-stdout -- cp "$PWD/flow.txt" result.txt
((exit_status <= 1)) || report_setup_error "exit status $exit_status: $(tail -n 1 stderr)"
(($(count_saved_rows out "\$4 != \"1.5 1.6\"") == 0)) && report_pass "no other column is saved"
report_failure "exit status $exit_status: $(metacomm export out 2> /dev/null | tail -n 1)"
