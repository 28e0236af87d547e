#!/bin/bash
# The disk of the output directory takes 1.3 s for each sync, so the master hands over to a replica's host. The job completes there. `run`
# then resumes it "to copy" the results, and ends with status 3: it says that the directory lacks results, although `verify` finds them all.
# Promises: T11 and T6 (the origin follows, and the job waits for it), C1 (status 0 if every unit is saved).
# Expected: status 0.
# Cause: EndCommitter (src/launcher/takeover/end_committer.cc) gives up after the holder timeout, in which the slow origin cannot join the new
# epoch. Leadership::AcceptNotice then compares its log with the end of that epoch, not with the last result. The resume ends in the same way.
# CONTROL=1 makes the disk fast again after the handover.
# Expected failure: race
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

cat > slow_sync.c <<C
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_file(long call_number, int descriptor) {
  if (strcmp(getenv("HISTORY_HOST"), "127.0.0.1") == 0 && access("$work_directory/slow", F_OK) == 0) usleep(1300000);
  return syscall(call_number, descriptor);
}
int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }
C
cc -shared -fPIC slow_sync.c -o slow_sync.so || report_setup_error "slow_sync.c does not compile"
preloaded_libraries+=" $work_directory/slow_sync.so"
reissue_timeout=8s
write_settings
add_ssh_site a 9000 127.0.0.{2..4}
write_table 30
hold_rows 10
start_run 127.0.0.1 "${table_options[@]}"
wait_for_takeover_availability 127.0.0.1
touch slow
wait_for_host_status 127.0.0.4 "status['master_host'] != '127.0.0.1'"
[ -z "${CONTROL:-}" ] || rm slow
release_units
wait_for_exit $hang_timeout
[ "$exit_status" = 0 ] && report_pass "the job is complete"
report_failure "exit status $exit_status; verify: $(run_on_host 127.0.0.1 metacomm verify "$output_directory" 2>&1 | tail -n 1)"
