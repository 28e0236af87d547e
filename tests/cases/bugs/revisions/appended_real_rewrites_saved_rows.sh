#!/bin/bash
# A template has the fixed field {depth:8}, and the table's depths are 1, 2 and 3. After the run, the user adds a row
# with 2.5 at the end, changes nothing else, and repeats the command with --append.
# Expected: status 0 with the three saved results kept, or a refusal that names the new cell and a way to add it.
# CONTROL=1 appends the depth 4.
source "$(dirname "$0")/../../lib/common.sh"

printf '%s\n' depth 1 2 3 > table.csv
echo '{depth:8}' > model.in.tpl
arguments=(--workers 2 --table table.csv --template model.in.tpl -- sh -c 'read depth < model.in; printf %s "$depth:$$"')
run_job $hang_timeout "${arguments[@]}"
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
metacomm export out 2> /dev/null | grep ,saved, > before.csv

[ -n "${CONTROL:-}" ] && echo 4 >> table.csv || echo 2.5 >> table.csv
resume_job $hang_timeout --append "${arguments[@]}"
append_status=$exit_status
((append_status == 2)) && grep -qF 2.5 stderr && report_pass "the refusal names the added cell"
((append_status == 0)) || resume_job $hang_timeout --append --accept-changes "${arguments[@]}"
kept_count=$(metacomm export out 2> /dev/null | grep -cxFf before.csv)
((append_status == 0 && kept_count == 3)) && report_pass "the row is added, and the saved results are kept"
report_failure "--append has exit status $append_status; after --accept-changes, $kept_count of 3 saved results are kept"
