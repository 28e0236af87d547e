#!/bin/bash
# With no fault, as docs/manual-starts.md describes for a table run or a mix of launchers: the configuration has no
# master_host, every host of a manual site runs `metacomm node`, and the master's host runs `metacomm run --job job`.
# Expected: the job ends with status 0.
# CONTROL=1 names the same hosts in replica_hosts.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

compile_scaled_model
program=("$work_directory/model" 100 1 20)
cat > sites.toml <<CONFIG
${CONTROL:+replica_hosts = ['127.0.0.3', '127.0.0.2']}
[[site]]
name = "a"
launcher = "manual"
hosts = ["127.0.0.2", "127.0.0.3"]
first_port = 9000
CONFIG
run_on_host 127.0.0.1 metacomm init --config "$work_directory/sites.toml" --job "$work_directory/job" > init.log 2>&1 ||
  report_setup_error "metacomm init failed: $(cat init.log)"
for host in 127.0.0.{2,3}; do
  cp -a job disks/$host/home
  run_on_host $host metacomm node --job job --output "$output_directory" -- "${program[@]}" > $host.log 2>&1 &
done
run_on_host 127.0.0.1 metacomm run --quiet --job "$work_directory/job" --output "$output_directory" -- "${program[@]}" > 127.0.0.1.log 2>&1 &
command_pid=$!
wait_for_exit $hang_timeout && [ $exit_status = 0 ] && report_pass "the job is complete"
report_failure "exit status $exit_status: $(query_host_status 127.0.0.1 "status['state'], status['message']")"
