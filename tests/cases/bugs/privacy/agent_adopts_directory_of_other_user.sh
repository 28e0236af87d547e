#!/bin/bash
# A site has `directory = "/tmp"`, for node-local storage. The job is cancelled, and the node's /tmp is purged. Another
# user then owns a directory with the same name, /tmp/b-RUN_ID, which `ls /tmp` and `ps` had shown. It is writable for
# all, and its cache has a file with the name, size and time of the shared input, but another number. The job is
# resumed.
# Expected: the agent refuses the directory or uses another. No saved result has the other user's number.
# CONTROL=1 leaves the name free after the purge.
source "$(dirname "$0")/../../lib/users.sh"

# As with sshd, a remote command does not inherit the PATH of the client.
printf '#!/bin/sh\nfor command; do :; done\nPATH=/usr/bin:/bin exec sh -c "$command"\n' > mock_ssh
chmod +x mock_ssh
cat > owner/sites.toml <<TOML
master_host = "127.0.0.1"
[[site]]
name = "a"
workers = 0
[[site]]
name = "b"
launcher = "ssh"
hosts = ["127.0.0.2"]
ssh_command = ["$work_directory/mock_ssh"]
directory = "/tmp"
TOML
{ echo x; seq 20; } > owner/members.csv
{ seq 100000; echo 111; } > owner/data.txt
run_table() {
  run_as_owner timeout $hang_timeout metacomm run --quiet --config sites.toml --output out --table members.csv --shared-input data.txt \
    -- sh -c 'sleep 0.3; tail -1 data.txt' > log 2>&1
}
run_table &
wait_until $hang_timeout has_status owner/out "status['saved_count'] >= 2" || report_setup_error "2 units were not saved within $hang_timeout s"
site_directory=$(echo /tmp/b-*)
cached_path=$(echo "$site_directory"/workers/shared-inputs/b/"$(sha256sum < owner/data.txt | cut -c1-64)")
cached_time=$(stat -c %Y "$cached_path") || report_setup_error "the site has no cached copy of data.txt"
run_as_owner metacomm cancel out > /dev/null
wait
rm -rf "$site_directory"

{ seq 100000; echo 999; } > other/data.txt
[ -n "${CONTROL:-}" ] || run_as_other sh -c 'umask 0; mkdir -p "${1%/*}" && install -m 644 data.txt "$1" && touch -d "@$2" "$1"' \
  sh "$cached_path" "$cached_time" || report_setup_error "user $other_id cannot create $cached_path"
run_table
exit_status=$?

wrong_count=$(run_as_owner metacomm export out 2> /dev/null | grep -c ',saved,[0-9]*,"999')
((wrong_count == 0)) || report_failure "$wrong_count of 20 saved results have the number of user $other_id; exit status $exit_status"
[ "$(stat -c %u "$site_directory")" = $owner_id ] || [ ! -e "$site_directory/job/secret" ] ||
  report_failure "the job's secret is below a directory of user $other_id"
report_pass "no saved result has the other user's number; exit status $exit_status"
