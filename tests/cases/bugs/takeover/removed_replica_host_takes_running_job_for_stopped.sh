#!/bin/bash
# A replica's host is removed from `hosts` between two runs. While the second one runs, `metacomm cancel` on that host has
# status 0 and says that the job is not running, and the job goes on. `clean` there then deletes its store=site fields.
# Promises C2 and SO11: `cancel` has status 1 unless the job is known to be stopped, and `clean` is for a stopped job.
# Expected: `cancel` fails or stops the job, and `clean` of a running job deletes nothing.
# Cause: CheckJobHasStopped and RunClean trust the end that a replica's copy has recorded, although only the origin takes
# part in every launch. Readers ask the other holders (CheckCopyIsNotOutdated).
# CONTROL=1 leaves the hosts as they were.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

write_sites() { write_settings 'order = "id"'; add_ssh_site lab 9000 "$@"; }
member_seconds=0 write_table 12
hold_rows 11
echo 'seq $1 99 > grid.txt' >> member.sh
table_options+=(--output-column 'grid=grid.txt,shape=N,store=site')
write_sites 127.0.0.{2..5}
start_run 127.0.0.1 "${table_options[@]}"
wait_for_host_status 127.0.0.1 "status['takeover']['is_available'] and status['saved_count'] == 11"
steer_job 127.0.0.1 cancel
wait_for_exit $hang_timeout || report_setup_error "run has not exited after cancel"

[ -n "${CONTROL:-}" ] || write_sites 127.0.0.{2..4}
start_run 127.0.0.1 "${table_options[@]}"
wait_for_host_status 127.0.0.1 "status['takeover']['is_available'] and status['state'] == 'running'"
count_fields() { find disks -path '*/stores/*/0/*' | wc -l; }
field_count=$(count_fields)
run_on_host 127.0.0.5 metacomm clean "$output_directory" > clean.log 2>&1
deleted_count=$((field_count - $(count_fields)))
run_on_host 127.0.0.5 metacomm cancel "$output_directory" > cancel.log 2>&1
cancel_status=$?
((deleted_count <= 0)) && { ((cancel_status != 0)) || wait_for_exit 30; } && report_pass "cancel had status $cancel_status, and the fields stay"
report_failure "clean deleted $deleted_count fields; cancel had status $cancel_status ($(tail -n 1 cancel.log)); the job is $(query_host_status 127.0.0.1 "status['state']")"
