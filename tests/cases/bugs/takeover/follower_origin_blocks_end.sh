#!/bin/bash
# After a takeover, the host of the output directory follows the new master. Its fsync then hangs, as on a file server
# that has stopped answering.
# Expected: the job ends without that host, as it does if the disk hangs before the takeover, or `status` says what it waits for.
# CONTROL=1 leaves the disk alone.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

cc -O2 -shared -fPIC "$cases_directory/programs/disk_fault.c" -o disk_fault.so || report_setup_error "disk_fault.c does not compile"
preloaded_libraries+=" $work_directory/disk_fault.so"
write_settings
add_ssh_site a 9000 127.0.0.{2..5}
write_table 350
hold_rows 300
start_run 127.0.0.1 "${table_options[@]}"
wait_for_takeover_availability 127.0.0.1
kill -STOP $(query_host_status 127.0.0.1 "*[p['pid'] for p in status['processes'] if p['role'] == 'master']")
wait_for_host_status 127.0.0.5 "status['master_host'] != '127.0.0.1' and status['takeover']['holders'][0]['role'] == 'voter'"
[ -n "${CONTROL:-}" ] || touch hung-127.0.0.1
release_units
is_finished() { has_exited $command_pid || has_host_status 127.0.0.5 "$1"; }
wait_until $hang_timeout is_finished "status['saved_count'] == 350" || report_setup_error "the units are not saved"
wait_until $hang_timeout is_finished "status['state'] != 'running' or status['message']" && report_pass "the job has ended, or names its wait"
report_failure "after the last result: $(query_host_status 127.0.0.5 "status['state'], status['saved_count'], repr(status['message']), status['warnings']")"
