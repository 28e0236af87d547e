#!/bin/bash
# A site's ssh_command is a script with the name "ssh", outside PATH, which runs `exec ssh OPTION... "$@"`. With
# CONTROL=1, its name is "ssh_lab".
# Expected: the job completes.
source "$(dirname "$0")/../../lib/clusters.sh"

start_sshd "AuthorizedKeysFile $work_directory/ssh/user_key.pub"
script=$PWD/tools/ssh
[ -z "${CONTROL:-}" ] || script=$PWD/tools/ssh_lab
mkdir tools
printf '#!/bin/sh\necho >> %s\nexec ssh -F %s "$@"\n' "$PWD/calls" "$PWD/ssh/config" > "$script"
chmod +x "$script"
cat > sites.toml <<TOML
[[site]]
name = "home"
workers = 0

[[site]]
name = "lab"
launcher = "ssh"
hosts = ["127.0.0.1"]
ssh_command = ["$script"]
first_port = $(choose_first_port)
directory = "$PWD/lab"
TOML
write_table 4
run_job $hang_timeout --config sites.toml --table table.csv -- printf {x}

summary="exit status $exit_status after $elapsed_ms ms; the script ran $(wc -l < calls) times"
summary+=", and sshd accepted $(grep -c Accepted ssh/sshd.log) logins"
((exit_status == 0)) && has_expected_results 4 && report_pass "$summary"
report_failure "$summary"
