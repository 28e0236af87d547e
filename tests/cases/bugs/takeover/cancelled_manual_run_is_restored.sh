#!/bin/bash
# At a manual site, the origin crashes, and a replica finishes the job. The user abandons that run as takeover.md says:
# `metacomm cancel` (status 0), and then the removal of its directory. The repeated commands restore it all the same. With
# an edited data file, the run is then refused with status 2.
# Expected: a new run begins.
# CONTROL=1 lets the origin finish the job.
# shellcheck disable=SC2034,SC2154 # ssh_hosts.sh reads program, and sets command_pid.
source "$(dirname "$0")/../../lib/hosts.sh"

# Their ports are 9040 and 9041, and 0A is the state LISTEN.
# shellcheck disable=SC2317 # wait_until calls it.
are_replicas_listening() { (($(grep -cE ':235[01] 0+:0000 0A' /proc/net/tcp) == 2)); }
compile_held_model
write_site manual 127.0.0.{2,3}
program=("$work_directory/model" 60 1 200)
for host in 127.0.0.{3,2,1}; do start_node "$host"; done
if is_control; then
  release_units
  wait_for_exit $hang_timeout
  wait_until $hang_timeout has_no_host_processes 127.0.0.{2,3}
else
  finish_job_without_origin --allow-outdated
  restore_host 127.0.0.1
fi
run_id=$(cat disks/127.0.0.1/home/out/run_id.json) || report_setup_error "the origin has no run_id.json"
run_on_host 127.0.0.1 metacomm cancel "$output_directory" > /dev/null 2>&1 || report_pass "cancel has reported a failure"
rm -rf disks/127.0.0.1/home/out
for host in 127.0.0.{3,2}; do start_node "$host"; done
wait_until $hang_timeout are_replicas_listening || report_setup_error "the replicas do not listen"
start_node 127.0.0.1
wait_until $hang_timeout test -s disks/127.0.0.1/home/out/run_id.json || report_setup_error "no run was selected"
[ "$(cat disks/127.0.0.1/home/out/run_id.json)" != "$run_id" ] && report_pass "a new run has begun"
report_failure "the cancelled and removed run is restored"
