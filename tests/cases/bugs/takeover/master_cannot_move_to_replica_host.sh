#!/bin/bash
# With no fault, as in "Move the master yourself" of docs/takeover.md: a job is cancelled, and continued with `run --job
# job --output new --adopt` on the last of the site's `hosts`. The configuration is unchanged, and has no master_host.
# Expected: the job ends with status 0, and keeps its saved results.
# CONTROL=1 moves the master to a host that is not in the list.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

compile_held_model
program=("$work_directory/model" 600 1 50)
echo 'reissue_timeout = "3s"' > sites.toml
add_ssh_site a 9000 127.0.0.{2..5}
start_run 127.0.0.1
wait_for_host_status 127.0.0.1 "status['takeover']['is_available'] and status['saved_count'] > 100"
steer_job 127.0.0.1 cancel
wait_for_exit $hang_timeout || report_setup_error "run has not exited after cancel"
release_units
run_on_host 127.0.0.1 metacomm export "$output_directory" > saved.csv 2> /dev/null
cp -a disks/127.0.0.1/home/out/job job

host=$([ -n "${CONTROL:-}" ] && echo 127.0.0.7 || echo 127.0.0.5)
run_on_host $host metacomm run --quiet --job "$work_directory/job" --output new --adopt -- "${program[@]}" > $host.log 2>&1 &
command_pid=$!
wait_for_exit $hang_timeout && [ $exit_status = 0 ] || report_failure "exit status $exit_status: $(tail -n 2 $host.log | head -n 1)"
run_on_host $host metacomm export new > moved.csv 2> /dev/null
replaced_count=$(grep -cvxFf moved.csv saved.csv)
((replaced_count == 0)) && report_pass "every saved result was copied"
report_failure "$replaced_count saved results were replaced"
