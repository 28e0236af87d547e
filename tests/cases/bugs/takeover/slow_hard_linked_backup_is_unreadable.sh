#!/bin/bash
# A running job is backed up several times with `cp -al` on a file server, where a link takes some milliseconds. Once cp has linked
# the last segment, the master begins a new one, which is not in cp's listing, and records its end in `commit`, which cp links next.
# That backup exports nothing, and its resume has status 3: "saved records are damaged or missing".
# Expected: "A copy is a job of its own" (docs/running.md), so each backup exports the results that it has.
# CONTROL=1 makes the backups after the job has ended.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > slow_link.c <<'C'
#define _GNU_SOURCE
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int linkat(int old_directory, const char* old_path, int new_directory, const char* new_path, int flags) {
  if (strstr(old_path, "/log/")) usleep(30000);
  return syscall(SYS_linkat, old_directory, old_path, new_directory, new_path, flags);
}
C
compile_library slow_link.c slow_link.so
write_local_site 3
write_table 100000
start_job --config sites.toml --table table.csv -- sh -c 'sleep 0.03; printf %s {x}'
wait_for_saved_count out 20
! is_control || cancel_job_after 20
for index in {1..15}; do LD_PRELOAD=$PWD/slow_link.so cp -al out "backup$index" 2> /dev/null; done
metacomm cancel out > /dev/null 2>&1
failure_count=0
for index in {1..15}; do
  metacomm export "backup$index" > /dev/null 2> export.log && continue
  failure_count=$((failure_count + 1))
  message=$(tail -n 1 export.log)
done
((failure_count == 0)) && report_pass "all 15 backups export"
report_failure "$failure_count of 15 backups export nothing: $message"
