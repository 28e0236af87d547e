#!/bin/bash
# A CSV output has a comment line of two "#" in its first cell, which gives each column's gauge number. The line is saved
# as a row of data, although "lines that start with # are ignored".
# Expected: the discharges 1.5 3.5, as in 0.3.0.
# CONTROL=1 starts the comment with one "#".
source "$(dirname "$0")/../../lib/common.sh"

prefix='##'
[ "${CONTROL:-0}" != 1 ] || prefix='#'
printf '%s,7154500,7156900\n1,1.5,2.5\n2,3.5,4.5\n' "$prefix" > flow.csv
printf '%s\n' x 1 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --output-column flow=result.csv,column=2 --discard-stdout -- cp "$PWD/flow.csv" result.csv
((exit_status <= 1)) || report_setup_error "exit status $exit_status: $(tail -n 1 stderr)"
(($(count_saved_rows out "\$4 != \"1.5 3.5\"") == 0)) && report_pass "the comment is not saved"
report_failure "exit status $exit_status: $(metacomm export out 2> /dev/null | tail -n 1)"
