# Functions that start, stop and query the hosts of hosts.sh.

# run_on_host HOST COMMAND...
run_on_host() { HISTORY_HOST=$1 LD_PRELOAD=$work_directory/bind_source.so "$work_directory/enter_host" "$@"; }
# write_site LAUNCHER HOST... writes ./sites.toml: the master on 127.0.0.1, and one worker on each HOST.
write_site() {
  printf 'master_host = "127.0.0.1"\nreissue_timeout = "%s"\n[[site]]\nname = "a"\nlauncher = "%s"\nhosts = [%s]\nfirst_port = 9000\n' \
    "${reissue_timeout:-3s}" "$1" "$(printf '"%s",' "${@:2}")" > sites.toml
  if [ "$1" = ssh ]; then
    echo "ssh_command = [\"$work_directory/mock_ssh\"]" >> sites.toml
  else
    metacomm init --config sites.toml --job job > /dev/null || report_setup_error "metacomm init failed"
  fi
}
# start_node HOST [OPTION...] and start_run HOST [OPTION...] start the job's command with the array `program`.
# They append its output to ./HOST.log, and set command_pid.
start_node() {
  run_on_host "$1" metacomm node --job "$work_directory/job" --output "$output_directory" "${@:2}" -- "${program[@]}" >> "$1.log" 2>&1 &
  command_pid=$!
}
start_run() {
  run_on_host "$1" metacomm run --quiet --config "$work_directory/sites.toml" --output "$output_directory" "${@:2}" -- "${program[@]}" >> "$1.log" 2>&1 &
  command_pid=$!
}

list_host_pids() { grep -lzx "HISTORY_HOST=$1" /proc/[0-9]*/environ 2> /dev/null | cut -d/ -f3; }
# freeze_host HOST, kill_host HOST and restore_host HOST. ssh to HOST fails until restore_host.
freeze_host() { touch "$work_directory/down-$1"; kill -STOP $(list_host_pids "$1"); kill -STOP $(list_host_pids "$1"); } 2> /dev/null
kill_host() { freeze_host "$1"; while kill -KILL $(list_host_pids "$1"); do sleep 0.05; done; } 2> /dev/null
restore_host() { kill -CONT $(list_host_pids "$1"); rm -f "$work_directory/down-$1"; } 2> /dev/null
# change_partition add|del HOST starts or ends the loss of all packets between HOST and the other hosts.
change_partition() {
  local other
  for other in 127.0.0.{1..7}; do
    [ $other = "$2" ] || printf 'rule %s pref 10 from %s to %s blackhole\n' "$1" "$2" $other "$1" $other "$2"
  done | ip -batch -
}
# cut_off_host HOST and reconnect_host HOST. A mock ssh session is a pipe, so its relay process is stopped as well.
cut_off_host() {
  local pid
  touch "$work_directory/down-$1"
  for pid in $(list_host_pids "$1"); do ! tr '\0' ' ' < /proc/$pid/cmdline | grep -q ' agent --name ' || kill -STOP $pid; done
  change_partition add "$1"
}
reconnect_host() { change_partition del "$1"; restore_host "$1"; }

# query_host_status HOST EXPRESSION and has_host_status HOST EXPRESSION are query_status and has_status on HOST.
query_host_status() {
  run_on_host "$1" metacomm status "$output_directory" --json 2> /dev/null |
    "$python" -c "import json, sys; status = json.load(sys.stdin); print($2)" 2> /dev/null
}
has_host_status() { [ "$(query_host_status "$1" "bool($2)")" = True ]; }
# wait_for_host_status HOST EXPRESSION reports a setup error unless the expression becomes true.
wait_for_host_status() { wait_until $hang_timeout has_host_status "$@" || report_setup_error "on host $1, $2 is false"; }
wait_for_takeover_availability() { wait_for_host_status "$1" "status['takeover']['is_available'] and status['saved_count'] > 0"; }
