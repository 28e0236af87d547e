#!/bin/bash
# The user archives the output directory of a table run with `cp -r`, and later edits a shared input of 300 kB. The
# archive has an intact copy of the old version. The user repeats a member from the archive with `rerun`.
# Expected: status 0 and "identical", as with the original directory.
# CONTROL=1 copies with `cp -a`.
source "$(dirname "$0")/../../lib/common.sh"

printf '%s\n' x 1 2 > table.csv
head -c 300000 /dev/urandom > terrain.bin
run_job $hang_timeout --workers 2 --table table.csv --shared-input terrain.bin -- sh -c 'cksum terrain.bin; echo {x}'
((exit_status == 0)) || report_setup_error "the run has exit status $exit_status"
cp "$([ -n "${CONTROL:-}" ] && echo -a || echo -r)" out archive
head -c 300000 /dev/urandom > terrain.bin

metacomm rerun archive 0 > rerun.log 2>&1 && grep -q identical rerun.log && report_pass "the member is identical"
report_failure "$(tail -1 rerun.log)"
