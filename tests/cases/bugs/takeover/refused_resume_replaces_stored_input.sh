#!/bin/bash
# The user overwrites a shared input of a finished table run, and repeats the command, which is refused. The user then
# repeats a member with `rerun`, which uses the output directory's copy of the old version.
# Expected: the refused command changes nothing, so `rerun` says "identical", as it did just before.
# CONTROL=1 does not repeat the command.
source "$(dirname "$0")/../../lib/common.sh"

printf '%s\n' x 1 2 > table.csv
head -c 300000 /dev/urandom > terrain.bin
old_digest=$(sha256sum < terrain.bin)
resume_table() { resume_job $hang_timeout --workers 2 --table table.csv --shared-input terrain.bin -- sh -c 'cksum terrain.bin; echo {x}'; }
resume_table
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
head -c 300000 /dev/urandom > terrain.bin
if [ -z "${CONTROL:-}" ]; then
  resume_table
  ((exit_status == 2)) || report_setup_error "the resume has exit status $exit_status"
fi

metacomm rerun out 0 > rerun.log 2>&1 && grep -q identical rerun.log && report_pass "the member is identical"
report_failure "$(tail -1 rerun.log); out/shared-inputs has $(ls out/shared-inputs | grep -c "${old_digest%% *}") copies of the old version"
