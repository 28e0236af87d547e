#!/bin/bash
# A job with replicas has finished in ~/out of master_host. The user copies the directory to ~/out of a second workstation,
# and there retries its units and repeats the command. That workstation is lost, and a replica takes over. The new master
# restarts the origin's agent on master_host, which takes the original for that origin, and replaces its log.
# Expected: the original keeps its 4 results.
# CONTROL=1 removes master_host from the configuration.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
[ -z "${CONTROL:-}" ] || sed -i /master_host/d sites.toml
compile_held_model
run_model() {
  run_on_host "$1" timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out -- \
    "$work_directory/model" 4 1 1
}
has_host_status() {
  [ "$(run_on_host "$1" metacomm status "$work_directory/home/out" --json 2> /dev/null |
    "$python" -c "import json, sys; status = json.load(sys.stdin); print(bool($2))" 2> /dev/null)" = True ]
}
wait_for_host_status() { wait_until $hang_timeout has_host_status "$@" || report_setup_error "on host $1, $2 is false"; }
count_origin_connections() { grep -c -e --output-of-run ssh.log; }
has_repeated_connection() { (($(count_origin_connections) >= 2)); }
has_changed_results() { ! run_on_origin metacomm export out --allow-outdated 2> /dev/null | cmp -s - before.csv; }
has_outcome() { has_repeated_connection || has_changed_results; }

release_units
run_model 127.0.0.1 || report_setup_error "the first run has exit status $?"
run_on_origin metacomm export out > before.csv || report_setup_error "the export failed"
cp -a "$origin_home/out" disks/127.0.0.4/home/out
run_on_host 127.0.0.4 metacomm retry out --units 0-3 || report_setup_error "retry failed"
hold_units
sed -i "/^for word/a echo \"\$command\" >> $work_directory/ssh.log" mock_ssh
run_model 127.0.0.4 &
wait_for_host_status 127.0.0.4 "status['takeover']['is_available'] and status['saved_count'] == 3"
kill_host 127.0.0.4
wait_for_host_status 127.0.0.2 "status['master_host'] in ('127.0.0.2', '127.0.0.3') and status['state'] == 'running'"
# The supervisor connects again only if the first connection was refused.
wait_until $hang_timeout has_outcome || report_setup_error "the new master has not tried to restart the origin's agent"
has_changed_results && report_failure "the original has the results of the copy"
report_pass "the original has its 4 results"
