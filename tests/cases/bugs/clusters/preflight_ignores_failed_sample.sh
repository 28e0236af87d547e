#!/bin/bash
# Unit 0 of a table succeeds, and every unit of its second half fails. `preflight` runs 24 of those.
# Expected: it reports the failures, with exit status 1.
# CONTROL=1 lets unit 0 fail too.
source "$(dirname "$0")/../../lib/common.sh"

{ echo x; seq 2000; } > table.csv
# preflight awaits the sample only if that takes less than a tenth of --wait.
timeout -k 5 $hang_timeout metacomm preflight --wait 10h --workers 2 --table table.csv -- sh -c "sleep 0.02; test {x} -le $((${CONTROL:-0} ? 0 : 1000))" > report 2>&1
exit_status=$?
summary="exit status $exit_status: $(head -n 3 report | xargs -d '\n' | cut -c 1-200)"
((exit_status == 1)) && grep -q 'unit [0-9]* failed' report && report_pass "$summary"
report_failure "$summary"
