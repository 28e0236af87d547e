#!/bin/bash
# The only host of a manual site is suspended, and continues after the job has ended. reissue_timeout is 1.5 s.
# Expected: its command exits within 40 s, which is over 20 times reissue_timeout.
# CONTROL=1 suspends nothing.
# Expected failure: open
# shellcheck disable=SC2034,SC2154 # hosts.sh reads program, and sets command_pid.
source "$(dirname "$0")/../../lib/hosts.sh"

compile_scaled_model
program=("$work_directory/model" 100 1 100)
printf 'master_host = "127.0.0.1"\nlog_replicas = 0\nreissue_timeout = "1500ms"\n' > sites.toml
printf '[[site]]\nname = "%s"\nlauncher = "manual"\nhosts = ["%s"]\nfirst_port = %d\n' a 127.0.0.1 9000 b 127.0.0.2 9100 >> sites.toml
metacomm init --config sites.toml --job job > init.log 2>&1 || report_setup_error "metacomm init failed: $(tail -n 1 init.log)"
start_node 127.0.0.2
host_pid=$command_pid
start_node 127.0.0.1
wait_for_host_status 127.0.0.1 "status['sites'][1]['saved_count'] >= 1"
is_control || freeze_host 127.0.0.2
wait_for_exit $hang_timeout
[ "$exit_status" = 0 ] || report_setup_error "the master's host has exit status $exit_status"
is_control || restore_host 127.0.0.2
wait_for_exit "$(is_control && echo $hang_timeout || echo 40)" "$host_pid" && report_pass "the host has exited with status $exit_status"
report_failure "metacomm node still runs 40 s after the end of the job"
