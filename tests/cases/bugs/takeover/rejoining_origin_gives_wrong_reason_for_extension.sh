#!/bin/bash
# Promise (docs/troubleshooting.md): after exit status 2, the user corrects what the message names.
# Trigger: the origin is lost, and a replica takes over. The user repeats the command on the returned origin, with an
# added site, before the supervisor has restarted the agent there.
# Expected: the site is added, or the refusal names the master's host, where docs/clusters.md says to give the command.
# Likely cause: JoinLiveRun (rejoin.cc) removes run_status.json, and ExtendRun (run_extension.cc) tests that file's mode
# before it tests IsStandby. So it reports an ensemble with saved results as "still starting, or an MPI program".
# CONTROL=1 first lets the origin rejoin with the unchanged configuration.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

compile_scaled_model
write_settings
add_ssh_site a 9000 127.0.0.{2..4}
program=("$work_directory/model" 100000 1 50)
start_run 127.0.0.1
wait_for_takeover_availability 127.0.0.1
kill_host 127.0.0.1  # ssh to the origin fails from here on, so no supervisor restarts its agent.
wait_for_host_status 127.0.0.3 "status['master_host'] != '127.0.0.1' and status['takeover']['is_available']"
master_host=$(query_host_status 127.0.0.3 "status['master_host']")
if [ -n "${CONTROL:-}" ]; then
  restore_host 127.0.0.1
  start_run 127.0.0.1
  wait_for_host_status 127.0.0.3 "status['takeover']['holders'][0]['role'] in ('voter', 'follower')"
  wait_for_host_status 127.0.0.1 "status['state'] == 'running' and status['master_host'] == '$master_host'"
fi

add_ssh_site b 9050 127.0.0.5
run_on_host 127.0.0.1 timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" \
  --output "$output_directory" -- "${program[@]}" > extension.log 2>&1
exit_status=$?
grep -q -e "its master is on host $master_host" -e 'added the site b' extension.log && report_pass "exit status $exit_status"
report_failure "exit status $exit_status: $(tail -n 1 extension.log | sed "s|$work_directory||g" | cut -c 1-140)"
