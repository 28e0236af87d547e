#!/bin/bash
# A manual site has two hosts, each with a gateway and a worker. One host fails, and the site is cut off from the master
# at about the same time. The other host concludes after 20 times reissue_timeout that the run has ended, and exits. So
# it neither computes for site_autonomy nor delivers its results.
# Expected: that host still runs after a cut of 33 s, as in release 0.3.0.
# CONTROL=1 leaves out the host's failure.
# shellcheck disable=SC2034,SC2154 # ssh_hosts.sh reads program, and sets command_pid.
source "$(dirname "$0")/../../lib/hosts.sh"

compile_scaled_model
program=("$work_directory/model" 100000 1 100)
cat > sites.toml <<'TOML'
master_host = "127.0.0.1"
log_replicas = 0
reissue_timeout = "1500ms"
[[site]]
name = "a"
launcher = "manual"
hosts = ["127.0.0.1"]
first_port = 9000
[[site]]
name = "b"
launcher = "manual"
hosts = ["127.0.0.2", "127.0.0.3"]
first_port = 9100
TOML
metacomm init --config sites.toml --job job > init.log 2>&1 || report_setup_error "metacomm init failed: $(tail -n 1 init.log)"
for host in 127.0.0.{1,3,2}; do start_node "$host"; done
wait_for_host_status 127.0.0.1 "status['sites'][1]['saved_count'] >= 5 and status['sites'][1]['worker_count'] == 2"
is_control || kill_host 127.0.0.3
change_partition add 127.0.0.1
wait_for_exit 33 || report_pass "127.0.0.2 still runs after a cut of 33 s"
report_failure "127.0.0.2 has exited with status $exit_status during the cut: $(tail -n 1 127.0.0.2.log)"
