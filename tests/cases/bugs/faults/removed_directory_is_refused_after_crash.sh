#!/bin/bash
# All hosts reboot during a table run with replicas. The user abandons it: `cancel`, `rm -r out`, and `run` with a
# shorter table and the same --output.
# Expected: a new run with status 0.
# CONTROL=1 leaves out the reboot.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

write_settings
add_ssh_site a 9000 127.0.0.2 127.0.0.3
write_table 600
start_run 127.0.0.1 "${table_options[@]}"
wait_for_takeover_availability 127.0.0.1
if ! ((${CONTROL:-0})); then
  sleep 3 # The replicas write their marker in the background.
  for host in 127.0.0.{1..3}; do list_host_pids "$host"; done | xargs kill -STOP
  for host in 127.0.0.{1..3}; do kill_host "$host"; done
  for host in 127.0.0.{1..3}; do restore_host "$host"; done
fi

for _ in 1 2 3; do
  steer_job 127.0.0.1 cancel
  wait_for_exit $hang_timeout
  rm -r disks/127.0.0.1/home/out
  write_table 4
  start_run 127.0.0.1 "${table_options[@]}"
  wait_for_exit $hang_timeout
  [ "$exit_status" != 0 ] || report_pass "a new run has completed"
done
report_failure "exit status $exit_status after each of three removals: $(tail -n 1 127.0.0.1.log)"
