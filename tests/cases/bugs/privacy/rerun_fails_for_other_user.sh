#!/bin/bash
# A user reruns a member of a colleague's finished table run. The output directory has the default modes under umask
# 022, so `export`, `extract` and `verify` work for that user.
# Expected: the member runs, as it does for a copy of the output directory without job/.
# CONTROL=1 removes job/ first.
source "$(dirname "$0")/../../lib/users.sh"

printf 'x\n7\n' > owner/members.csv
run_as_owner timeout $hang_timeout metacomm run --quiet --output out --workers 1 --table members.csv -- echo {x} > log 2>&1 ||
  report_setup_error "the run failed: $(tail -1 log)"
[ -z "${CONTROL:-}" ] || rm -r owner/out/job
run_as_other timeout $hang_timeout metacomm rerun ../owner/out 0 > stdout 2> stderr
[ "$(cat stdout)" = 7 ] || report_failure "rerun fails for user $other_id: $(tail -1 stderr)"
report_pass "user $other_id reruns the member"
