#!/bin/bash
# Promise (docs/revisions.md, docs/results.md): `export --provenance` and `retry --site` name the site of each result.
# Trigger: the origin is cut off while the user adds the site `lost` there, and that command has exit status 3. The user
# adds the site `later` on the new master's host instead. That host then fails, and the origin takes over.
# Expected: results of `later` are exported under that name, and no process of `lost` runs.
# Likely cause: ExtendRun (run_extension.cc) writes job.json and the plan before they are committed. The mirror restores
# the origin's plan, but its supervisor reloads only one with a higher extension_count (supervisor.cc), and nothing
# restores job.json. The origin's next master so uses the sites of the failed addition.
# CONTROL=1 has the same faults without the first addition.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

compile_scaled_model
use_remote_shell
write_settings
add_ssh_site a 9000 127.0.0.{2,3}
echo 'gateway_hosts = ["127.0.0.6", "127.0.0.7"]' >> sites.toml
cp sites.toml original.toml
program=("$work_directory/model" 100000 1 50)
start_run 127.0.0.1
wait_for_takeover_availability 127.0.0.1

change_partition add 127.0.0.1 127.0.0.{2,3,6,7}
if [ -z "${CONTROL:-}" ]; then
  add_ssh_site lost 9050 127.0.0.5
  start_run 127.0.0.1
  wait_for_exit $hang_timeout
  [ $exit_status = 3 ] || report_setup_error "the first addition has exit status $exit_status: $(tail -n 1 127.0.0.1.log)"
fi
wait_for_host_status 127.0.0.3 "status['master_host'] != '127.0.0.1' and status['state'] == 'running'"
master_host=$(query_host_status 127.0.0.3 "status['master_host']")
# ssh and the replicas' ports return last. The origin's waiting master could otherwise open the log before it is stopped.
change_port_rules() { printf "rule $1 pref 10 from 127.0.0.1 ipproto tcp dport %s blackhole\n" 2222 9040-9044 | ip -batch -; }
change_port_rules add || report_setup_error "ip rule does not accept dport"
change_partition del 127.0.0.1 127.0.0.{2,3,6,7}
wait_for_host_status 127.0.0.1 "status['master_host'] == '$master_host'"
change_port_rules del
wait_for_host_status $master_host "status['takeover']['holders'][0]['role'] in ('voter', 'follower')"

cp original.toml sites.toml
add_ssh_site later 9100 127.0.0.8
start_run $master_host
wait_for_host_status $master_host "any(site['name'] == 'later' and site['saved_count'] > 0 for site in status['sites'])"
# The other replica is cut off until further results are saved, so that the origin has the later log.
other_host=$([ $master_host = 127.0.0.2 ] && echo 127.0.0.3 || echo 127.0.0.2)
wait_for_host_status $master_host "status['master_host'] == '$master_host' and status['takeover']['is_available']"
change_partition add $other_host $master_host
saved_count=$(query_host_status $master_host "status['saved_count']")
wait_for_host_status $master_host "status['saved_count'] > $saved_count + 10"
kill_host $master_host
wait_for_host_status 127.0.0.1 "status['master_host'] == '127.0.0.1' and status['state'] == 'running'"
saved_count=$(query_host_status 127.0.0.1 "status['saved_count']")
wait_for_host_status 127.0.0.1 "status['saved_count'] > $saved_count + 100"

run_on_host 127.0.0.1 metacomm export "$output_directory" --provenance > results.csv 2> /dev/null
misnamed_count=$(grep -c ',lost,' results.csv)
process_count=$(list_host_pids 127.0.0.5 | wc -l)
((misnamed_count == 0 && process_count == 0)) && grep -q ',later,' results.csv &&
  report_pass "the results of the added site have its name"
report_failure "$misnamed_count results are exported as those of site lost, which has started" \
  "$(cat disks/127.0.0.5/home/started.csv 2> /dev/null | wc -l) units and has $process_count processes;" \
  "$(grep -c ',later,' results.csv) as those of site later, which has started $(wc -l < disks/127.0.0.8/home/started.csv)"
