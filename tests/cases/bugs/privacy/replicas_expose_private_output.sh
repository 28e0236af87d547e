#!/bin/bash
# A user keeps a run private: the umask is 077, and the output directory, the table and the shared input are unreadable
# for others. The site's `directory` is a scratch directory of mode 1777. As with sshd, remote commands have the umask
# 022.
# Expected: another user reads neither the results, nor the table, nor the shared input.
# CONTROL=1 gives remote commands the umask 077.
source "$(dirname "$0")/../../lib/users.sh"

marker=EXAMPLE-MARKER-c09a33
mkdir -m 1777 scratch
printf '#!/bin/sh\nfor command; do :; done\numask %s\nexec sh -c "$command"\n' "$([ -n "${CONTROL:-}" ] && echo 077 || echo 022)" > mock_ssh
chmod +x mock_ssh
cat > owner/sites.toml <<TOML
master_host = "127.0.0.1"
[[site]]
name = "a"
launcher = "ssh"
hosts = ["127.0.0.2", "127.0.0.3"]
ssh_command = ["$work_directory/mock_ssh"]
directory = "$work_directory/scratch"
TOML
chmod 700 owner
{ echo x; seq 6; } > owner/members.csv
{ seq 100000; echo $marker; } > owner/data.txt
(umask 077; run_as_owner timeout $hang_timeout metacomm run --quiet --config sites.toml --output out --table members.csv \
  --shared-input data.txt -- sh -c 'sleep 1; tail -1 data.txt') > log 2>&1 || report_setup_error "the run failed: $(tail -1 log)"

row_count=$(run_as_other sh -c 'metacomm export ../scratch/a-*/holders/0' 2> /dev/null | grep -c $marker)
file_count=$(run_as_other grep -rlsF $marker ../scratch | wc -l)
((row_count + file_count == 0)) ||
  report_failure "user $other_id exports $row_count of 6 results of the private run, and reads its data in $file_count files"
report_pass "user $other_id reads nothing of the private run"
