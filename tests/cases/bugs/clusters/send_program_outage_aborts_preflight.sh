#!/bin/bash
# The user runs `metacomm preflight` for two sites. One has send_program = true, and its host is down.
# Expected: status 1, and a report on both sites.
# CONTROL=1 leaves out send_program.
source "$(dirname "$0")/../../lib/origin_host.sh"

compile_scaled_model
cat > sites.toml <<CONFIG
[[site]]
name = "home"
workers = 1
[[site]]
name = "lab"
launcher = "ssh"
hosts = ["127.0.0.2"]
ssh_command = ["$work_directory/mock_ssh"]
CONFIG
[ -n "${CONTROL:-}" ] || echo 'send_program = true' >> sites.toml
kill_host 127.0.0.2
run_on_origin timeout -k 5 $hang_timeout metacomm preflight --wait 5s --config "$work_directory/sites.toml" \
  -- "$work_directory/model" 10000 1 10 > report 2>&1
exit_status=$?
((exit_status == 1 && $(grep -c '^site ' report) == 2)) && report_pass "both sites are reported"
report_failure "exit status $exit_status: $(head -n 1 report)"
