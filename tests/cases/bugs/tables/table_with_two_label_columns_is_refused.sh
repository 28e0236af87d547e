#!/bin/bash
# A summary is printed with "%-8s %-8s %8s %8s": two left-aligned labels and two right-aligned numbers. No name or value
# has a space, but "Cimarron" and "Velocity" fill their columns. Only the first column may be left-aligned, so the member
# fails with "names and values with spaces".
# Expected: the flow 12.5, as in 0.3.0.
# CONTROL=1 has a shorter gauge name.
source "$(dirname "$0")/../../lib/common.sh"

gauge=Cimarron
[ "${CONTROL:-0}" != 1 ] || gauge=Elk
printf '%-8s %-8s %8s %8s\n' Gauge Reach Flow Velocity "$gauge" Low 12.50 1.50 > flow.txt
printf '%s\n' x 1 > table.csv
run_job $hang_timeout --workers 1 --table table.csv --output-column 'flow=-,column=Flow' --discard-stdout -- sh -c "cat '$PWD/flow.txt' # {x}"
last_row=$(metacomm export out 2> /dev/null | tail -n 1)
[[ $last_row == 0,saved,1,12.5* ]] && report_pass "$last_row"
report_failure "exit status $exit_status: $last_row"
