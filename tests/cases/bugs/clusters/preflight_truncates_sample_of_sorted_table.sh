#!/bin/bash
# The first members of a table are short, and two later ones take 30 s and 5 s. They raise the mean above the limit up to
# which `preflight --wait 80m` samples: 10 s, which the first member stays below on a busy machine too.
# Expected: the trial completes the sample that it has begun, so that its projection covers the end of the table.
# CONTROL=1 has no long members.
source "$(dirname "$0")/../../lib/common.sh"

{
  echo x,seconds
  for x in $(seq 0 47); do
    seconds=0.1
    ((x == 0)) && seconds=0
    ((${CONTROL:-0} == 0 && x == 1)) && seconds=30
    ((${CONTROL:-0} == 0 && x == 2)) && seconds=5
    echo "$x,$seconds"
  done
} > table.csv
mkdir started
metacomm preflight --wait 80m --workers 1 --table table.csv -- sh -c "touch $PWD/started/{x}; sleep {seconds}; echo {x}" > report 2>&1 ||
  report_setup_error "preflight failed: $(tail -n 1 report)"
member_count=$(find started -type f | wc -l)
summary="$member_count of 48 members have run;$(grep time: report)"
((member_count == 48)) && report_pass "$summary"
report_failure "$summary"
