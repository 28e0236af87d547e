#!/bin/bash
# On the replicas' hosts, another user owns /tmp/metacomm-holders-UID, where UID is the id of the job's user. The
# master's host is then lost, and a replica takes over.
# Expected: both find the job there, or `status` has warned, before the loss, that they will not.
# CONTROL=1 leaves the directory to the job's user.
source "$(dirname "$0")/../../lib/users.sh"

# enter_host gives each host its own home directory, and disks/HOST/registry as /tmp/metacomm-holders-UID.
cc -O2 "$cases_directory/programs/enter_host.c" -o enter_host || report_setup_error "enter_host.c does not compile"
export HISTORY_DIRECTORY=$work_directory
mkdir -p home disks/127.0.0.{1..3}/{home,registry}
[ -n "${CONTROL:-}" ] || chown $other_id disks/127.0.0.{2,3}/registry
cat > mock_ssh <<SCRIPT
#!/bin/sh
for word; do host=\$command; command=\$word; done
[ "\$host" != 127.0.0.1 ] || exit 255
exec "$work_directory/enter_host" "\$host" sh -c "\$command"
SCRIPT
chmod +x mock_ssh
cat > sites.toml <<TOML
master_host = "127.0.0.1"
reissue_timeout = "3s"
[[site]]
name = "a"
launcher = "ssh"
hosts = ["127.0.0.2", "127.0.0.3"]
ssh_command = ["$work_directory/mock_ssh"]
TOML
{ echo x; seq 1000; } > members.csv
output_directory=$work_directory/home/out
run_on_host() { "$work_directory/enter_host" "$@"; }
run_on_host 127.0.0.1 metacomm run --quiet --config "$work_directory/sites.toml" --output "$output_directory" \
  --table "$work_directory/members.csv" -- sh -c 'sleep 0.3; echo {x}' > run.log 2>&1 &
is_takeover_available() { run_on_host 127.0.0.1 metacomm status "$output_directory" > status.txt 2>&1; grep -q 'takeover is available' status.txt; }
wait_until $hang_timeout is_takeover_available
sleep 2
is_takeover_available
if grep -q metacomm-holders status.txt run.log; then report_pass "the job warns of the directory"; fi
grep -q 'takeover is available' status.txt || report_setup_error "takeover is not available"

list_origin_pids() { grep -lzx HISTORY_HOST=127.0.0.1 /proc/[0-9]*/environ 2> /dev/null | cut -d/ -f3; }
{ kill -STOP $(list_origin_pids); while kill -KILL $(list_origin_pids); do sleep 0.05; done; } 2> /dev/null
has_new_master() { grep -qsE '"master_host": ?"127.0.0.[23]"' disks/127.0.0.[23]/home/.metacomm/*/holders/*/master_status.json; }
wait_until $hang_timeout has_new_master || report_setup_error "no replica took over within 30 s"

for host in 127.0.0.{2,3}; do
  for command in status export; do
    run_on_host $host metacomm $command "$output_directory" > /dev/null 2> stderr ||
      report_failure "after the takeover, $command fails on host $host: $(tail -1 stderr | sed "s,$work_directory/,,")"
  done
done
report_pass "status and export work on both replicas' hosts"
