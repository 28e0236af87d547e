#!/bin/bash
# Two of an ssh site's three hosts are down, and preflight gets a table of 10 short members. CONTROL=1 gives it 100,000.
# Expected: exit status 1, whatever the size of the table.
source "$(dirname "$0")/../../lib/clusters.sh"

# Only 127.0.0.1 accepts connections.
start_sshd "AuthorizedKeysFile $work_directory/ssh/user_key.pub"
cat > sites.toml <<TOML
[[site]]
name = "home"
workers = 0

[[site]]
name = "lab"
launcher = "ssh"
hosts = ["127.0.0.[1-3]"]
ssh_command = ["ssh", "-F", "$PWD/ssh/config"]
first_port = $(choose_first_port)
directory = "$PWD/lab"
TOML
row_count=10
[ -z "${CONTROL:-}" ] || row_count=100000
write_table $row_count
timeout -k 5 $hang_timeout metacomm preflight --wait 40s --config sites.toml --table table.csv -- sh -c 'sleep 0.1; printf {x}' \
  > preflight.log 2>&1
exit_status=$?

summary="$row_count rows, 2 of 3 hosts down: exit status $exit_status, $(grep -E '^site lab|problem' preflight.log | paste -s)"
((exit_status == 1)) && report_pass "$summary"
((exit_status == 0)) && report_failure "$summary"
report_setup_error "$summary: $(tail -n 1 preflight.log)"
