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
output_directory=$work_directory/home/out
mkdir -p home disks/127.0.0.{1..7}/home
cat > mock_ssh <<SCRIPT
#!/bin/sh
for word; do host=\$command; command=\$word; done
if test -e "$work_directory/down-\$host" -o -e "$work_directory/down-\$HISTORY_HOST"; then echo "ssh: \$host: No route to host" >&2; exit 255; fi
exec "$work_directory/enter_host" "\$host" sh -c "\$command"
SCRIPT
chmod +x mock_ssh
# The exit of the case ends every process in its pid namespace.
stop_processes() { local host; for host in 127.0.0.{1..7}; do kill_host $host; done; }
source "$library_directory/host_functions.sh"

is_control() { [ "${CONTROL:-}" = 1 ]; }
has_exited() { ! kill -0 "$1" 2> /dev/null; }
# wait_for_exit SECONDS [PID] sets exit_status to that of PID or command_pid, or to "timeout".
wait_for_exit() {
  exit_status=timeout
  wait_until "$1" has_exited "${2:-$command_pid}" || return 1
  wait "${2:-$command_pid}"
  exit_status=$?
}
# export_saved_rows HOST FILE [OPTION...] writes the saved rows that HOST has to FILE.
export_saved_rows() { run_on_host "$1" metacomm export "$output_directory" "${@:3}" 2> /dev/null | awk -F, '$2 == "saved"' > "$2"; }
# finish_job_without_origin [EXPORT_OPTION...] kills 127.0.0.1, calls release_units, waits until the replicas have finished the job,
# and writes ./before.csv.
finish_job_without_origin() {
  wait_for_takeover_availability 127.0.0.1
  kill_host 127.0.0.1
  release_units
  wait_until $hang_timeout has_host_status 127.0.0.3 "status['exit_status'] == 0" || report_setup_error "the replicas have not finished the job"
  export_saved_rows 127.0.0.3 before.csv "$@"
  [ -s before.csv ] || report_setup_error "127.0.0.3 exports no result"
  wait_until $hang_timeout has_no_host_processes 127.0.0.{2,3}
}
has_no_host_processes() { local host; for host; do [ -z "$(list_host_pids $host)" ] || return 1; done; }
# report_kept_results ends the case with a comparison of ./before.csv and the results on 127.0.0.1.
report_kept_results() {
  export_saved_rows 127.0.0.1 after.csv
  local replaced_count=$(grep -cvxFf after.csv before.csv)
  [ "$exit_status" = 0 ] && ((replaced_count == 0)) && report_pass "the origin has all $(wc -l < before.csv) saved results"
  report_failure "exit status $exit_status; $replaced_count of $(wc -l < before.csv) saved results are replaced or missing"
}
