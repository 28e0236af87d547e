# Preamble of the cases with several hosts. It needs unshare and ip, and replaces the usual preamble.
# The case runs in its own network, mount and pid namespaces. A host is a loopback address, a host name, a home
# directory (./disks/HOST/home, which the host sees as ./home), and the processes whose HISTORY_HOST is that address.
if [ -z "${IS_IN_NAMESPACES:-}" ]; then
  IS_IN_NAMESPACES=1 exec unshare $([ $EUID = 0 ] || echo --map-root-user) --net --mount --pid --fork --mount-proc \
    --kill-child bash "$0"
fi
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"
source "$library_directory/held_units.sh"
{ ip link set lo up && ip rule add pref 100 lookup local && ip rule del pref 0; } || report_setup_error "ip failed"
cc -O2 "$cases_directory/programs/enter_host.c" -o enter_host &&
  cc -O2 -shared -fPIC "$cases_directory/programs/bind_source.c" -o bind_source.so ||
  report_setup_error "enter_host.c or bind_source.c does not compile"
export HISTORY_DIRECTORY=$work_directory
all_hosts=(127.0.0.{1..9})
output_directory=$work_directory/home/out
preloaded_libraries=$work_directory/bind_source.so
mkdir -p home disks/127.0.0.{1..9}/home
# As with ssh, the PATH of the caller does not reach the other host.
cat > mock_ssh <<SCRIPT
#!/bin/sh
for word; do host=\$command; command=\$word; done
if test -e "$work_directory/down-\$host" -o -e "$work_directory/down-\$HISTORY_HOST"; then echo "ssh: \$host: No route to host" >&2; exit 255; fi
PATH='$PATH' exec "$work_directory/enter_host" "\$host" sh -c "\$command"
SCRIPT
chmod +x mock_ssh
# The exit of the case ends every process in its pid namespace.
stop_processes() { local host; for host in "${all_hosts[@]}"; do kill_host $host; done; }

# run_on_host HOST COMMAND...
run_on_host() { HISTORY_HOST=$1 LD_PRELOAD=$preloaded_libraries "$work_directory/enter_host" "$@"; }
# write_settings [LINE...] begins ./sites.toml, with the master on 127.0.0.1.
write_settings() { printf '%s\n' 'master_host = "127.0.0.1"' "reissue_timeout = \"${reissue_timeout:-3s}\"" "$@" > sites.toml; }
# add_ssh_site NAME FIRST_PORT HOST... adds a site with one worker on each HOST to ./sites.toml.
add_ssh_site() {
  printf '[[site]]\nname = "%s"\nlauncher = "ssh"\nfirst_port = %d\nhosts = [%s]\nssh_command = ["%s"]\n' \
    "$1" "$2" "$(printf '"%s",' "${@:3}")" "$work_directory/mock_ssh" >> sites.toml
}
# start_run HOST [OPTION...] starts `metacomm run` with the array `program`. It appends the output to ./HOST.log, and
# sets command_pid.
start_run() {
  run_on_host "$1" metacomm run --quiet --config "$work_directory/sites.toml" --output "$output_directory" "${@:2}" \
    -- "${program[@]}" >> "$1.log" 2>&1 &
  command_pid=$!
}
has_exited() { ! kill -0 "$1" 2> /dev/null; }
# wait_for_exit SECONDS sets exit_status to that of command_pid, or to "timeout".
wait_for_exit() {
  exit_status=timeout
  wait_until "$1" has_exited $command_pid || return 1
  wait $command_pid
  exit_status=$?
}
# steer_job HOST COMMAND [ARGUMENT...] reports a setup error unless the steering command has exit status 0.
steer_job() {
  run_on_host "$1" metacomm "$2" "$output_directory" "${@:3}" >> steering.log 2>&1 ||
    report_setup_error "metacomm $2 failed on host $1: $(tail -n 1 steering.log)"
}

list_host_pids() { grep -lzx "HISTORY_HOST=$1" /proc/[0-9]*/environ 2> /dev/null | cut -d/ -f3; }
# kill_host HOST kills every process of HOST. ssh to HOST then fails until restore_host.
kill_host() {
  touch "$work_directory/down-$1"
  kill -STOP $(list_host_pids "$1")
  while kill -KILL $(list_host_pids "$1"); do sleep 0.05; done
} 2> /dev/null
restore_host() { rm -f "$work_directory/down-$1"; }
# change_partition add|del HOST OTHER_HOST... starts or ends the loss of all packets between HOST and each OTHER_HOST.
change_partition() {
  local other
  for other in "${@:3}"; do printf 'rule %s pref 10 from %s to %s blackhole\n' "$1" "$2" $other "$1" $other "$2"; done | ip -batch -
}
# use_remote_shell replaces mock_ssh by a stand-in whose sessions are TCP connections, which a partition cuts too.
use_remote_shell() {
  mkdir ssh && rm mock_ssh && cc -O2 "$cases_directory/programs/remote_shell.c" -o mock_ssh || report_setup_error "remote_shell.c does not compile"
  (LD_PRELOAD=$preloaded_libraries ./mock_ssh --serve 2> /dev/null &)
}

# query_host_status HOST EXPRESSION and has_host_status HOST EXPRESSION are query_status and has_status on HOST.
query_host_status() {
  run_on_host "$1" metacomm status "$output_directory" --json 2> /dev/null |
    "$python" -c "import json, sys; status = json.load(sys.stdin); print($2)" 2> /dev/null
}
has_host_status() { [ "$(query_host_status "$1" "bool($2)")" = True ]; }
# wait_for_host_status HOST EXPRESSION reports a setup error unless the expression becomes true.
wait_for_host_status() {
  wait_until $hang_timeout has_host_status "$@" || report_setup_error "on host $1, $2 is false: $(tail -q -n 2 127.*.log)"
}
wait_for_takeover_availability() { wait_for_host_status "$1" "status['takeover']['is_available'] and status['saved_count'] > 0"; }

# write_table ROW_COUNT writes ./rows.csv, and sets table_options and `program` for a table run. A member appends
# "ROW HOST" to ./started, sleeps for member_seconds, and prints "ROW HOST".
write_table() {
  { echo row; seq 0 $(($1 - 1)); } > rows.csv
  : > started
  printf '#!/bin/sh\necho "$1 $(uname -n)" >> %s/started\nsleep %s\necho "$1 $(uname -n)"\n' "$work_directory" "${member_seconds:-0.2}" > member.sh
  chmod +x member.sh
  table_options=(--table "$work_directory/rows.csv")
  program=("$work_directory/member.sh" '{row}')
}
# hold_rows FIRST_ROW makes the members of write_table wait for release_units, from that row on.
hold_rows() {
  hold_units
  sed -i "/^sleep /a $(format_hold_loop "\$1 -ge $1")" member.sh
}
