#!/bin/bash
# The user's ssh configuration has `ControlMaster auto`. While the job runs, the user logs in to the site's host, so
# that the session shares the connection of the job's ssh. Then the host's agent is killed. With CONTROL=1, nobody logs
# in.
# Expected: a new agent starts the site's gateways and workers, and the job completes.
source "$(dirname "$0")/../../lib/clusters.sh"

start_sshd "AuthorizedKeysFile $work_directory/ssh/user_key.pub"
printf '%s\n' "ControlMaster auto" "ControlPath ssh/control" >> ssh/config
cat > sites.toml <<TOML
[[site]]
name = "home"
workers = 0

[[site]]
name = "lab"
launcher = "ssh"
hosts = ["127.0.0.1"]
workers = 2
ssh_command = ["ssh", "-F", "$PWD/ssh/config"]
first_port = $(choose_first_port)
directory = "$PWD/lab"
TOML
write_table 100
metacomm run --quiet --config sites.toml --output out --table table.csv -- sh -c 'sleep 0.2; printf {x}' 2> stderr &
wait_for_saved_count out 2
if [ -z "${CONTROL:-}" ]; then
  mkfifo session_input
  exec 3<> session_input
  ssh -F ssh/config 127.0.0.1 'echo open; cat' < session_input > session.log 2>&1 3>&- &
  wait_until $hang_timeout grep -qs open session.log || report_setup_error "the second session did not open"
fi
kill -KILL "$(query_status out "*[agent['pid'] for agent in status['agents'] if agent['site'] == 'lab']")" ||
  report_setup_error "the site lab has no agent"

wait_until $hang_timeout has_status out "status['state'] == 'complete'" && has_expected_results 100 && report_pass "the job completed"
summary=$(query_status out "status['saved_count'], 'of 100 are saved, and the state is', status['state']")
exec 3>&-
wait_until 30 has_status out "status['state'] == 'complete'" && summary+="; it completed once the other session had ended"
report_failure "$hang_timeout s after the agent's death, $summary"
