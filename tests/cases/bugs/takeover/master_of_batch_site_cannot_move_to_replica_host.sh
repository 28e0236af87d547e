#!/bin/bash
# The master's site is a batch site with replica_hosts. Its job has stopped, and is continued on one of those hosts as in
# "Move the master yourself" of docs/takeover.md. Both replicas are intact, but the run stalls for ever with "most copies of
# the result log are empty, so saved results may be lost", and advises `recover`.
# Promise T7: `run --job --adopt` on any host of the master's site copies the replicas' results.
# Expected: the run ends with status 0, and has the saved results.
# Cause: SitePlanner::AddRange clears a batch site's host if it is this one. So its replica starts in the new output
# directory, and not below the site's `directory`, where its log is.
# CONTROL=1 moves the master to a host without a replica.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

output_directory=$work_directory/shared/out
printf '%s\n' 'reissue_timeout = "3s"' 'replica_hosts = ["127.0.0.2", "127.0.0.3"]' '[[site]]' 'name = "campus"' 'launcher = "pbs"' \
  'workers = 0' 'first_port = 9000' "directory = \"$PWD/shared/site\"" "ssh_command = [\"$PWD/mock_ssh\"]" > sites.toml
compile_scaled_model
program=("$work_directory/model" 20 1 10)
start_run 127.0.0.1
wait_until $hang_timeout test -s shared/out/job/job.json || report_setup_error "$(tail -n 1 127.0.0.1.log)"
wait_for_host_status 127.0.0.1 "status['takeover']['is_available']"
# The user's own batch script.
run_on_host 127.0.0.9 timeout $hang_timeout metacomm worker --job "$output_directory" -- "${program[@]}" > worker.log 2>&1
wait_for_exit $hang_timeout && [ $exit_status = 0 ] || report_setup_error "the first run failed: $(tail -n 1 127.0.0.1.log)"

cp -a shared/out/job job
host=$([ -n "${CONTROL:-}" ] && echo 127.0.0.4 || echo 127.0.0.2)
run_on_host $host metacomm run --quiet --job "$PWD/job" --output "$PWD/shared/new" --adopt -- "${program[@]}" > move.log 2>&1 &
command_pid=$!
has_exited_or_stalled() { has_exited $command_pid || grep -q 'are empty' move.log; }
wait_until $hang_timeout has_exited_or_stalled
wait_for_exit 20 && [ $exit_status = 0 ] || report_failure "exit status $exit_status: $(tail -n 1 move.log)"
(($(count_correct_values shared/new 1) == 20)) || report_failure "the new directory lacks results"
report_pass "every saved result was copied"
