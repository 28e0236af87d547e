#!/bin/bash
# After a takeover, the host of the output directory follows the new master. Its disk then takes 3 s for each sync, as a busy file server
# does, with the default reissue_timeout. It gets every result, but the job stays `running` for as long as the disk is slow.
# Promises: T6, T11 and C7 (the job ends by itself), E10 (the status names no cause).
# Expected: the master ends once that host has every result.
# Cause: MasterCore::CheckEnd waits for LogReplicator::IsCurrentOrSilent (src/result_log/replication/log_replicator.cc), which compares the
# follower's position with the latest commit, not with final_position_. The master commits a heartbeat every 2.2 s, so it never catches up.
# CONTROL=1 leaves the disk fast.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

cat > slow_sync.c <<C
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_file(long call_number, int descriptor) {
  if (strcmp(getenv("HISTORY_HOST"), "127.0.0.1") == 0 && access("$work_directory/slow", F_OK) == 0) usleep(3000000);
  return syscall(call_number, descriptor);
}
int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }
C
cc -shared -fPIC slow_sync.c -o slow_sync.so || report_setup_error "slow_sync.c does not compile"
preloaded_libraries+=" $work_directory/slow_sync.so"
reissue_timeout=30s
write_settings
add_ssh_site a 9000 127.0.0.{2..4}
write_table 30
hold_rows 10
start_run 127.0.0.1 "${table_options[@]}"
wait_for_takeover_availability 127.0.0.1
kill -STOP $(query_host_status 127.0.0.1 "*[p['pid'] for p in status['processes'] if p['role'] == 'master']")
wait_for_host_status 127.0.0.4 "status['master_host'] != '127.0.0.1' and status['takeover']['holders'][0]['role'] == 'voter'"
[ -n "${CONTROL:-}" ] || touch slow
release_units
has_all_results() { (($(run_on_host 127.0.0.1 metacomm export "$output_directory" 2> /dev/null | grep -c ,saved,) == 30)); }
wait_until $hang_timeout has_all_results || report_setup_error "the output directory lacks results"
wait_until 90 has_host_status 127.0.0.4 "status['state'] != 'running'" && report_pass "the master has ended"
report_failure "90 s after the output directory had all 30 results: $(query_host_status 127.0.0.4 "status['state'], repr(status['message'])")"
