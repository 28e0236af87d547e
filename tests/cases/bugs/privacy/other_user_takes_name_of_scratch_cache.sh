#!/bin/bash
# A run with `--scratch-directory /dev/shm` keeps a large shared input in /dev/shm/metacomm-UID@HOST.shared.KEY. Another user sees
# that name, and creates it once it is free. The owner's next run with that output directory then computes nothing.
# Promise: Y8 (no other user can supply a path that the job trusts).
# Expected: the second run saves its member.
# Cause: WorkerDirectories::AcquireSharedDirectory throws for another user's directory, and its name is fixed.
# CONTROL=1 leaves the name free.
# Expected failure: open
source "$(dirname "$0")/../../lib/users.sh"

run_as_owner sh -c 'truncate -s 257M terrain.bin; printf "x\n1\n" > members.csv; echo "stall_timeout = \"10s\"
[[site]]
name = \"home\"
workers = 1" > sites.toml'
run_members() {
  rm -rf owner/out
  run_as_owner timeout $hang_timeout metacomm run --quiet --output out --config sites.toml --table members.csv \
    --scratch-directory /dev/shm --shared-input terrain.bin -- sh -c 'ls /dev/shm' > log 2>&1
}
run_members || report_setup_error "the first run failed: $(tail -1 log)"
name=$(metacomm export owner/out 2> /dev/null | grep -o 'metacomm-[^ ]*\.shared\.[0-9a-f]*') || report_setup_error "no cache in /dev/shm"
wait_until $hang_timeout test ! -e "/dev/shm/$name" || report_setup_error "the cache was not removed"
[ -n "${CONTROL:-}" ] || run_as_other mkdir "/dev/shm/$name"
run_members || report_failure "exit status $?: $(grep -m 1 -F "$name" log || tail -1 log)"
report_pass "the member is saved"
