# Preamble of the cases with several hosts. It needs unshare and ip, and replaces the usual preamble.
# The case runs in its own network, mount and pid namespaces. A host is a loopback address, a host name, a home
# directory (./disks/HOST/home, which the host sees as ./home), and the processes whose HISTORY_HOST is that address.
if [ -z "${IS_IN_NAMESPACES:-}" ]; then
  IS_IN_NAMESPACES=1 exec unshare $([ $EUID = 0 ] || echo --map-root-user) --net --mount --pid --fork --mount-proc \
    --kill-child bash "$0"
fi
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"
source "$library_directory/held_units.sh"
ip link set lo up || report_setup_error "ip failed"
cc -O2 "$cases_directory/programs/enter_host.c" -o enter_host || report_setup_error "enter_host.c does not compile"
export HISTORY_DIRECTORY=$work_directory
mkdir -p home disks/127.0.0.{1..4}/home
origin_home=$work_directory/disks/127.0.0.1/home
cat > mock_ssh <<SCRIPT
#!/bin/sh
for word; do host=\$command; command=\$word; done
if test -e "$work_directory/down-\$host"; then echo "ssh: \$host: No route to host" >&2; exit 255; fi
exec "$work_directory/enter_host" "\$host" sh -c "\$command"
SCRIPT
chmod +x mock_ssh
# The exit of the case ends every process in its pid namespace.
stop_processes() { local host; for host in 127.0.0.{1..4}; do kill_host $host; done; }

# run_on_host HOST COMMAND... runs COMMAND in the home directory of HOST. run_on_origin does so on 127.0.0.1.
run_on_host() { HISTORY_HOST=$1 "$work_directory/enter_host" "$@"; }
run_on_origin() { run_on_host 127.0.0.1 "$@"; }
# write_ssh_site writes ./sites.toml: the master on 127.0.0.1, and a worker and a replica on each of two other hosts.
write_ssh_site() {
  cat > sites.toml <<CONFIG
master_host = "127.0.0.1"
reissue_timeout = "${reissue_timeout:-5s}"
[[site]]
name = "a"
launcher = "ssh"
hosts = ["127.0.0.2", "127.0.0.3"]
first_port = 9000
ssh_command = ["$work_directory/mock_ssh"]
CONFIG
}

# back_up_running_job copies the origin's ./out to ./backup. It reads log/commit first, because cp alone may read it after
# the segment, and the copy then reports the records between the two as missing.
back_up_running_job() {
  cp -a "$origin_home/out/log/commit" backup_commit
  cp -a "$origin_home/out" backup
  mv backup_commit backup/log/commit
}

list_host_pids() { grep -lzx "HISTORY_HOST=$1" /proc/[0-9]*/environ 2> /dev/null | cut -d/ -f3; }
# kill_host HOST kills every process of HOST. ssh to HOST then fails until restore_host.
kill_host() {
  touch "$work_directory/down-$1"
  kill -STOP $(list_host_pids "$1")
  while kill -KILL $(list_host_pids "$1"); do sleep 0.05; done
} 2> /dev/null
restore_host() { rm -f "$work_directory/down-$1"; }

# query_origin_status DIRECTORY EXPRESSION and has_origin_status DIRECTORY EXPRESSION are query_status and has_status
# on 127.0.0.1.
query_origin_status() {
  run_on_origin metacomm status "$1" --json 2> /dev/null |
    "$python" -c "import json, sys; status = json.load(sys.stdin); print($2)" 2> /dev/null
}
has_origin_status() { [ "$(query_origin_status "$1" "bool($2)")" = True ]; }
wait_for_origin_status() { wait_until $hang_timeout has_origin_status "$@" || report_setup_error "in $1, $2 is false"; }
