#!/bin/bash
# Licensed data is open only to the group of its licensees: the directory has mode 0750 and the files 0640. The owner's primary
# group is `users`, as is that of everybody else. After a run with umask 022, a user who is no licensee reads the table in
# out/table.bin and the large input in out/shared-inputs, since the copies keep the group's bits but have the primary group.
# Promise: Y8 (other users of a host cannot read private inputs; no copy is more readable than its source).
# Expected: that user reads no copy.
# Cause: ReadFileMetadata and ReadDeniedMode in src/table/input/table_job.cc ignore st_gid.
# CONTROL=1 gives the other user another primary group.
source "$(dirname "$0")/../../lib/users.sh"

users_id=61100 licensees_id=61101
other_group_id=$([ -z "${CONTROL:-}" ] && echo $users_id || echo $other_id)
run_as_licensee() { env -i -C owner PATH="$PATH" HOME="$PWD/owner" setpriv --reuid $owner_id --regid $users_id --groups $licensees_id "$@"; }
run_as_outsider() { setpriv --reuid $other_id --regid "$other_group_id" --clear-groups "$@"; }
mkdir licensed
{ seq 100000; echo EXAMPLE-MARKER-terrain; } > licensed/terrain.txt
printf 'x,owner\n1,EXAMPLE-MARKER-table\n' > licensed/members.csv
chgrp -R $licensees_id licensed && chmod -R o= licensed
! run_as_outsider grep -rqsF EXAMPLE-MARKER . || report_setup_error "the inputs are readable before the run"
run_as_licensee timeout $hang_timeout metacomm run --quiet --output out --workers 1 --table ../licensed/members.csv \
  --shared-input ../licensed/terrain.txt:terrain.txt -- echo '{x}' > log 2>&1 || report_setup_error "the run failed: $(tail -1 log)"

markers=$(run_as_outsider grep -rhoas 'EXAMPLE-MARKER-\(terrain\|table\)' owner | sed 's/.*-//' | sort -u | xargs)
[ -z "$markers" ] || report_failure "user $other_id, who is not in the sources' group, reads their copies: $markers"
report_pass "user $other_id can read no copy of the private inputs"
