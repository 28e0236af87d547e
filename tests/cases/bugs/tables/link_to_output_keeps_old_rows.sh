#!/bin/bash
# A model appends one line for each day to flow.txt, a declared output, and then sums that file. It has run once in its
# directory, which is the shared input and has the link latest.txt -> flow.txt. Nothing reads the link.
# Expected: the old flow.txt is left out (docs/table-members.md), so each total is that of the member's own days.
# CONTROL=1 leaves out the link.
source "$(dirname "$0")/../../lib/serial.sh"

mkdir model
[ -n "${CONTROL:-}" ] || ln -s flow.txt model/latest.txt
cat > model/run.sh <<'SCRIPT'
for day in 1 2 3; do echo "$1" >> flow.txt; done
awk '{ total += $1 } END { print total }' flow.txt > total.txt
SCRIPT
(cd model && sh -e run.sh 50) || report_setup_error "the serial run failed"
write_table 4
run_job $hang_timeout --workers 2 --table table.csv --shared-input model:. --output-column total=total.txt --output-file flow.txt \
  --discard-stdout -- sh -e run.sh '{x}'
((exit_status == 0)) || report_pass "refused with exit status $exit_status: $(tail -n 1 stderr)"
totals=$(metacomm export out 2> /dev/null |
  python3 -c 'import csv, sys; print(*[row["total"] for row in csv.DictReader(sys.stdin)])')
[ "$totals" = "3 6 9 12" ] && report_pass "the totals are $totals"
report_failure "exit status 0; the totals are $totals, and include the rows of the old flow.txt"
