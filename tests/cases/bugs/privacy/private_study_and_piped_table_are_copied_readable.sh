#!/bin/bash
# The umask is 022. A study file of mode 0600 has a licence key in its command, and a table of mode 0600 reaches `--table` through a
# pipe. Another user reads both in table.bin.
# Promise: Y8 (no copy is more readable than its source).
# Expected: another user reads neither.
# Cause: IntersectPermissions in src/table/input/table_job.cc omits the study file, and a table that is no regular file.
# CONTROL=1 names the private table itself in both runs.
source "$(dirname "$0")/../../lib/users.sh"

run_as_owner sh -c 'printf "x\n1\n" > public.csv; umask 077; printf "x,owner\n1,EXAMPLE-MARKER-table\n" > private.csv; touch study.toml'
table='<(cat private.csv)' study_table=public.csv
[ -z "${CONTROL:-}" ] || table=private.csv study_table=private.csv
printf '%s\n' "table = \"$study_table\"" '[[stage]]' 'name = "flood"' 'command = ["true", "{x}", "EXAMPLE-MARKER-study"]' > owner/study.toml
command="timeout $hang_timeout metacomm run --quiet --workers 1"
run_as_owner bash -c "$command --output out1 --study study.toml && $command --output out2 --table $table -- true {x}" > log 2>&1 ||
  report_setup_error "a run failed: $(tail -1 log)"
markers=$(run_as_other grep -rhoas 'EXAMPLE-MARKER-\(study\|table\)' ../owner | sed 's/.*-//' | sort -u | xargs)
[ -z "$markers" ] || report_failure "user $other_id reads private inputs through their copies: $markers"
report_pass "user $other_id can read no copy of the private inputs"
