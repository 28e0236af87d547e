#!/bin/bash
# A model's formatter fills a cell with "#" if its value is too wide, here the volume at the flood's peak. With commas
# between the cells, that row is read. With semicolons and decimal commas, with tabs, or with a space before the comma, it
# is taken for a comment: the member is saved without its peak, and later values move up.
# Expected: each member has the discharges 1.5 90.5 3.5, or fails.
# CONTROL=1 writes every file with commas and decimal points.
source "$(dirname "$0")/../../lib/common.sh"

printf 'V;Q\n100;1,5\n####;90,5\n300;3,5\n' > 1.txt
printf 'V\tQ\n100\t1.5\n####\t90.5\n300\t3.5\n' > 2.txt
printf '   V ,    Q\n 100 ,  1.5\n#### , 90.5\n 300 ,  3.5\n' > 3.txt
[ "${CONTROL:-0}" != 1 ] || printf 'V,Q\n100,1.5\n####,90.5\n300,3.5\n' | tee 1.txt 2.txt > 3.txt
printf '%s\n' x 1 2 3 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --output-column flow=flow.txt,column=Q --discard-stdout -- cp "$PWD/{x}.txt" flow.txt
((exit_status <= 1)) || report_setup_error "exit status $exit_status: $(tail -n 1 stderr)"
wrong_count=$(count_saved_rows out "\$4 != \"1.5 90.5 3.5\"")
((wrong_count == 0)) && report_pass "no saved member lacks a row"
report_failure "exit status $exit_status; $wrong_count of 3 members lack a row: $(metacomm export out 2> /dev/null | tail -n 1)"
