#!/bin/bash
# The master's host is lost, and a replica takes over. The output directory is on a shared file system, and the user
# runs `metacomm status` on a login node that has no replica.
# Expected: the state `running`, or is_current false, or a warning like that of `export`: the job may have gone on elsewhere.
# CONTROL=1 asks on a replica's host.
source "$(dirname "$0")/../../lib/users.sh"

cc -O2 "$cases_directory/programs/enter_host.c" -o enter_host || report_setup_error "enter_host.c does not compile"
export HISTORY_DIRECTORY=$work_directory
mkdir -p home disks shared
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
{ echo x; seq 2000; } > members.csv
output_directory=$work_directory/shared/out
./enter_host 127.0.0.1 metacomm run --quiet --config "$work_directory/sites.toml" --output "$output_directory" \
  --table "$work_directory/members.csv" -- sh -c 'sleep 0.3; echo {x}' > run.log 2>&1 &

# query_host_status HOST EXPRESSION is query_status on HOST.
query_host_status() {
  ./enter_host "$1" metacomm status "$output_directory" --json 2>> "status-$1.log" |
    "$python" -c "import json, sys; status = json.load(sys.stdin); print($2)" 2> /dev/null
}
has_host_status() { [ "$(query_host_status "$1" "bool($2)")" = True ]; }
wait_until $hang_timeout has_host_status 127.0.0.1 "status['takeover']['is_available'] and status['saved_count'] > 0" ||
  report_setup_error "takeover is not available after $hang_timeout s"
list_origin_pids() { grep -lzx HISTORY_HOST=127.0.0.1 /proc/[0-9]*/environ 2> /dev/null | cut -d/ -f3; }
{ kill -STOP $(list_origin_pids); while kill -KILL $(list_origin_pids); do sleep 0.05; done; } 2> /dev/null
# The lost supervisor's lock counts for 20 s.
sleep 25
wait_until $hang_timeout has_host_status 127.0.0.2 "status['state'] == 'running' and status['master_host'] != '127.0.0.1'" ||
  report_setup_error "no replica has taken over"

host=$([ -n "${CONTROL:-}" ] && echo 127.0.0.3 || echo 127.0.0.4)
summary=$(query_host_status $host "status['state'], 'with', status['saved_count'], 'saved'")
if has_host_status $host "status['state'] == 'interrupted' and status['is_current'] and not status['warnings'] and not status['message']" &&
  [ ! -s status-$host.log ]; then
  report_failure "the status is $summary, current and without a warning; the job is running with" \
    "$(query_host_status 127.0.0.2 "status['saved_count']") saved"
fi
report_pass "the status is $summary"
