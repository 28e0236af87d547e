#!/bin/bash
# The first half of a table has dry members, which end at once. In the second half the model hangs. preflight awaits its
# sample of 48 units until --wait has passed, and then prints "ok" and a projection of seconds from the dry members, with
# exit status 0. It does not mention the sampled units without a result. So it is for members that are longer than --wait.
# Expected: status 1, or a line that mentions the unfinished units or --wait, as for a unit 0 without a result.
# CONTROL=1 has a model that does not hang.
source "$(dirname "$0")/../../lib/common.sh"

wet_seconds=100000
[ -z "${CONTROL:-}" ] || wet_seconds=0
awk -v wet=$wet_seconds 'BEGIN { print "seconds"; for (row = 0; row < 1000; ++row) print (row < 500 ? 0 : wet) }' > table.csv
timeout -k 5 $hang_timeout metacomm preflight --workers 2 --wait 20s --table table.csv -- sleep '{seconds}' > stdout 2> stderr
exit_status=$?
((exit_status <= 1)) || report_setup_error "exit status $exit_status: $(tail -n 1 stderr)"
if [ -n "${CONTROL:-}" ]; then
  ((exit_status == 0)) && report_pass "the site is accepted"
  report_failure "exit status 1: $(grep -m 1 problem stdout)"
fi
((exit_status == 1)) && report_pass "$(grep -m 1 problem stdout)"
grep -qE 'warning|--wait|no result' stdout stderr && report_pass "the output has a warning"
report_failure "exit status 0 after $SECONDS s: $(grep -E '^site|time:' stdout | xargs)"
