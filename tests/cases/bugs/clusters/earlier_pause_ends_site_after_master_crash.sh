#!/bin/bash
# The only host of a manual site is paused for longer than reissue_timeout, and then reaches the master again and delivers
# results. Later the master's processes are killed. SiteMonitor counts any suspension within 10 times reissue_timeout of the
# master's loss, so the host exits with status 3 instead of computing for site_autonomy until the resume.
# Expected: the host still runs 33 s after the crash.
# CONTROL=1 leaves out the pause.
# shellcheck disable=SC2034,SC2154 # ssh_hosts.sh reads program, and sets command_pid.
source "$(dirname "$0")/../../lib/hosts.sh"

compile_scaled_model
program=("$work_directory/model" 100000 1 100)
printf 'master_host = "127.0.0.1"\nlog_replicas = 0\nreissue_timeout = "1500ms"\n' > sites.toml
printf '[[site]]\nname = "%s"\nlauncher = "manual"\nhosts = ["%s"]\nfirst_port = %d\n' a 127.0.0.1 9000 b 127.0.0.2 9100 >> sites.toml
metacomm init --config sites.toml --job job > init.log 2>&1 || report_setup_error "metacomm init failed: $(tail -n 1 init.log)"
start_node 127.0.0.1
start_node 127.0.0.2
wait_for_host_status 127.0.0.1 "status['sites'][1]['saved_count'] >= 1"
is_control || { freeze_host 127.0.0.2; sleep 2.5; restore_host 127.0.0.2; }
saved_count=$(query_host_status 127.0.0.1 "status['sites'][1]['saved_count']")
wait_for_host_status 127.0.0.1 "status['sites'][1]['saved_count'] >= $saved_count + 10"
kill_host 127.0.0.1
wait_for_exit 33 || report_pass "127.0.0.2 still runs 33 s after the crash"
report_failure "127.0.0.2 has exited with status $exit_status: $(tail -n 1 127.0.0.2.log)"
