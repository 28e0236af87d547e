#!/bin/bash
# The user adds five hosts to a live table run. The origin host then dies with its disk, and a replica finishes the job.
# The origin returns with a new disk, and the user repeats `run` there, as takeover.md says.
# Expected: the results are copied from the replicas.
# CONTROL=1 adds one host.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

reissue_timeout=20s  # A stalled disk must not move the master while the job is extended.
write_settings
add_ssh_site a 9000 127.0.0.2 127.0.0.3
write_table 150
hold_rows 100
start_run 127.0.0.1 "${table_options[@]}"
wait_for_takeover_availability 127.0.0.1
steer_job 127.0.0.1 pause
release_units
if ((${CONTROL:-0})); then hosts=(127.0.0.{2..4}); else hosts=(127.0.0.{2..8}); fi
write_settings
add_ssh_site a 9000 "${hosts[@]}"
start_run 127.0.0.1 "${table_options[@]}"
wait_until $hang_timeout grep -q added 127.0.0.1.log || report_setup_error "no hosts were added: $(tail -n 1 127.0.0.1.log)"
sleep 1
wait_for_takeover_availability 127.0.0.1

kill_host 127.0.0.1
find disks/127.0.0.1/home -mindepth 1 -delete
steer_job 127.0.0.2 resume
wait_for_host_status 127.0.0.2 "status['state'] == 'complete'"
has_job_exited() { [ -z "$(for host in "${hosts[@]}"; do list_host_pids "$host"; done)" ]; }
wait_until $hang_timeout has_job_exited || report_setup_error "the job's processes have not exited"

: > started
restore_host 127.0.0.1
start_run 127.0.0.1 "${table_options[@]}"
wait_for_exit $hang_timeout
summary="exit status $exit_status; $(cut -d ' ' -f 1 started | sort -u | wc -l) of 150 saved members have run again"
[ "$exit_status" = 0 ] && (($(wc -l < started) <= 3)) && report_pass "$summary"
report_failure "$summary"
