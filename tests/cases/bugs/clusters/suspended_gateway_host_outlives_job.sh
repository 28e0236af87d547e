#!/bin/bash
# A manually started host with a gateway is suspended, and continues after the job has ended on all other hosts.
# reissue_timeout is 1.5 s.
# Expected: its command exits, without waiting for site_autonomy.
# CONTROL=1 suspends a host that has only a worker.
source "$(dirname "$0")/../../lib/hosts.sh"

compile_scaled_model
program=("$work_directory/model" 300 1 100)
printf 'master_host = "127.0.0.1"\nlog_replicas = 0\nreissue_timeout = "1500ms"\n[[site]]\nname = "a"\nlauncher = "manual"\n' > sites.toml
printf 'hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5", "127.0.0.6", "127.0.0.7"]\nfirst_port = 9000\n' >> sites.toml
metacomm init --config sites.toml --job job > init.log 2>&1 || report_setup_error "metacomm init failed: $(tail -n 1 init.log)"
host=$(is_control && echo 127.0.0.7 || echo 127.0.0.2)
for other_host in 127.0.0.{7..1}; do
  start_node $other_host
  [ $other_host != $host ] || host_pid=$command_pid
done
wait_for_host_status 127.0.0.1 "status['saved_count'] >= 60"
freeze_host $host
wait_for_exit $hang_timeout
[ $exit_status = 0 ] || report_setup_error "the master's host has exit status $exit_status"
wait_until $hang_timeout has_no_host_processes $(printf '%s\n' 127.0.0.{2..7} | grep -vxF $host)
restore_host $host
wait_for_exit $hang_timeout $host_pid && report_pass "the host has exited with status $exit_status"
report_failure "metacomm node still runs $hang_timeout s after the end of the job"
