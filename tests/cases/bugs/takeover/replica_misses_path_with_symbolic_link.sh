#!/bin/bash
# On the master's host, ~/data is a symbolic link to a local disk, and the output directory is ~/data/out. That host
# dies, and the user gives the original path to `status` and `export` on a replica's host.
# Expected: both find the job.
# CONTROL=1 makes ~/data a directory.
source "$(dirname "$0")/../../lib/origin_host.sh"

compile_held_model
write_ssh_site
mkdir "$origin_home/disk1"
if [ -n "${CONTROL:-}" ]; then mkdir "$origin_home/data"; else ln -s disk1 "$origin_home/data"; fi
output_directory=$work_directory/home/data/out
run_on_origin metacomm run --quiet --config "$work_directory/sites.toml" --output "$output_directory" \
  -- "$work_directory/model" 1000 1 100 2> run.log &
wait_for_origin_status "$output_directory" "status['takeover']['is_available'] and status['saved_count'] >= 20"
kill_host 127.0.0.1

is_job_found() { run_on_host 127.0.0.2 metacomm status "$output_directory" > status.log 2>&1; }
wait_until $hang_timeout is_job_found && report_pass "status finds the job on the replica's host"
report_failure "on the replica's host: $(sed "s|$work_directory/||" status.log)"
