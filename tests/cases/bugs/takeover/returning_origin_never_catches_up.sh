#!/bin/bash
# After a takeover, the origin's agent is restarted, and the master exits just after the agent has connected, as in a crash
# or for a `retry`. The origin then never starts its replica: it is "catching up" for the rest of the job, takeover stays
# unavailable, and `export` fails there. The window is about 0.1 s, so the case tries several times.
# Expected: the origin copies what it lacks, and takeover is available again.
# CONTROL=1 kills the master only after the origin's replica has started.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

find_process() {
  local pid
  for pid in $(list_host_pids "$1"); do
    if tr '\0' ' ' < "/proc/$pid/cmdline" | grep -q -- "$2"; then echo "$pid"; fi
  done 2> /dev/null
}
has_origin_replica() { [ -n "$(find_process 127.0.0.1 'metacomm replica')" ]; }

write_settings
add_ssh_site a 9000 127.0.0.2 127.0.0.3
write_table 6000  # The job must outlast hang_timeout, since the origin also copies the log after its end.
start_run 127.0.0.1 "${table_options[@]}"
wait_for_takeover_availability 127.0.0.1
read -ra origin_pids < <(list_host_pids 127.0.0.1 | xargs)
kill -STOP "${origin_pids[@]}"
wait_for_host_status 127.0.0.2 "status['master_host'] != '127.0.0.1' and status['state'] == 'running'"
kill -CONT "${origin_pids[@]}"
master_host=$(query_host_status 127.0.0.2 "status['master_host']")

previous_pid=0
for delay in 0.01 0.02 0 0.03 0.01 0.02; do
  wait_for_host_status "$master_host" "status['takeover']['is_available'] and status['state'] == 'running' and
    any(process['role'] == 'master' and process['host'] == '$master_host' and process['pid'] not in (0, $previous_pid)
    for process in status['processes'])"
  wait_until $hang_timeout has_origin_replica || report_setup_error "the origin has no replica"
  previous_pid=$(query_host_status "$master_host" "*[process['pid'] for process in status['processes'] if process['role'] == 'master'
    and process['host'] == '$master_host']")
  lock_directory=disks/127.0.0.1/home/out/run/agent-a.owner
  agent_pid=$(find_process 127.0.0.1 'agent --daemon')
  kill -KILL "$agent_pid"
  # The name of the lock file has the pid of the new agent.
  for ((deadline = SECONDS + 10; SECONDS < deadline; )); do
    lock_paths=("$lock_directory"/held,*)
    [[ ${lock_paths[0]} != *,[0-9]* || ${lock_paths[0]} == *held,$agent_pid,* ]] || break
  done
  sleep $delay
  [ -z "${CONTROL:-}" ] || wait_until $hang_timeout has_origin_replica
  kill -KILL "$previous_pid"
  wait_until $hang_timeout has_origin_replica ||
    report_failure "the origin has no replica: $(query_host_status "$master_host" "status['takeover']['reason']")"
  ((SECONDS < 22)) || break
done
report_pass "the origin has started its replica after each restart"
