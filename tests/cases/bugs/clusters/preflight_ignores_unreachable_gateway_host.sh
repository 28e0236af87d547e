#!/bin/bash
# An ssh site has two gateway_hosts that run no workers, and the second is down. With CONTROL=1, the host that is down
# is one of `hosts` instead.
# Expected: exit status 1.
source "$(dirname "$0")/../../lib/clusters.sh"

# Only 127.0.0.1 accepts connections.
start_sshd "AuthorizedKeysFile $work_directory/ssh/user_key.pub"
hosts='"127.0.0.1"' gateway_hosts='"127.0.0.1", "127.0.0.2"'
[ -z "${CONTROL:-}" ] || hosts='"127.0.0.1", "127.0.0.2"' gateway_hosts='"127.0.0.1"'
cat > sites.toml <<TOML
[[site]]
name = "home"
workers = 0

[[site]]
name = "lab"
launcher = "ssh"
hosts = [$hosts]
gateway_hosts = [$gateway_hosts]
ssh_command = ["ssh", "-F", "$PWD/ssh/config"]
first_port = $(choose_first_port)
directory = "$PWD/lab"
TOML
write_table 100000
timeout -k 5 $hang_timeout metacomm preflight --wait 40s --config sites.toml --table table.csv -- sleep 0.1 > preflight.log 2>&1
exit_status=$?

summary="127.0.0.2 is down: exit status $exit_status, $(grep -E '^site lab|problem' preflight.log | paste -s)"
((exit_status == 1)) && report_pass "$summary"
((exit_status == 0)) && report_failure "$summary"
report_setup_error "$summary: $(tail -n 1 preflight.log)"
