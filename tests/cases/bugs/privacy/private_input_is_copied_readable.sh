#!/bin/bash
# A table run on one host has two shared inputs of mode 0600: a small licence key and a large data file. The umask is
# 022.
# Expected: another user cannot read the contents of either file.
# CONTROL=1 creates the output directory with mode 0700.
source "$(dirname "$0")/../../lib/users.sh"

marker=EXAMPLE-MARKER-51be90
run_as_owner sh -c "umask 077; cat > licence.key" <<< $marker
{ seq 100000; echo $marker; } | run_as_owner sh -c "umask 077; cat > data.txt"
printf 'x\n1\n2\n' > owner/members.csv
[ -z "${CONTROL:-}" ] || run_as_owner mkdir -m 700 out
run_as_owner timeout $hang_timeout metacomm run --quiet --output out --workers 1 --table members.csv --shared-input licence.key \
  --shared-input data.txt -- echo {x} > log 2>&1 || report_setup_error "the run failed: $(tail -1 log)"

paths=$(run_as_other grep -rlsF $marker ../owner | cut -c1-40)
[ -z "$paths" ] || report_failure "user $other_id reads files of mode 0600 through their copies:" $paths
report_pass "user $other_id can read no copy of the private inputs"
