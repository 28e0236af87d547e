#!/bin/bash
# Ordinary restorations of a backup, which the check of log lineages must not refuse, and the remedies for a refusal.
# Expected: each resume has exit status 0, and the export has the values of its table.
# CONTROL=1 leaves out the refusals and their remedies.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
# check_run DESCRIPTION EXPECTED_STATUS EXPECTED_VALUES ROW_COUNT FACTOR [OPTION...]
check_run() {
  { echo x; seq "$4"; } > table.csv
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out "${@:6}" \
    --table "$work_directory/table.csv" -- sh -c "printf %s \$(({x} * $5))"
  local exit_status=$? values
  values=$(run_on_origin metacomm export out | tail -n +2 | cut -d, -f4 | xargs)
  [ "$exit_status $values" = "$2 $3" ] ||
    report_failure "$1: exit status $exit_status and values [$values], expected $2 and [$3]"
}
restore_backup() { rm -rf "$origin_home/out" && cp -a backup "$origin_home/out"; }

check_run "first run" 0 "1 2" 2 1
cp -a "$origin_home/out" backup
check_run "plain resume" 0 "1 2" 2 1
restore_backup
check_run "backup from before a plain resume" 0 "1 2" 2 1
check_run "append" 0 "1 2 3" 3 1 --append
restore_backup
check_run "backup with the replicas' table" 0 "1 2 3" 3 1 --append
[ -z "${CONTROL:-}" ] || report_pass "the backup resumes"

check_run "recompute" 0 "10 20 30" 3 10 --recompute
restore_backup
check_run "backup of an earlier revision" 2 "1 2" 2 1
check_run "adopt" 0 "10 20 30" 3 10 --adopt --append --accept-changes
rm -rf backup
cp -a "$origin_home/out" backup
check_run "second append" 0 "10 20 30 40" 4 10 --append
restore_backup
check_run "backup with the earlier table" 2 "10 20 30" 3 10
check_run "repeated command" 2 "10 20 30" 3 10
run_on_origin metacomm recover out || report_failure "recover has exit status $?"
check_run "recover" 0 "10 20 30" 3 10
report_pass "the backup resumes"
