#!/bin/bash
# A job at a manual site is started with `metacomm run --job`, and cancelled. Its hosts with only replicas wait for the resume,
# as docs/manual-starts.md says. But each repetition of the command ends at once with status 3 and "the run was cancelled".
# Promises C3 and H13: repeating `run` resumes, and a host with only replicas waits for that.
# Expected: the resume completes.
# Cause: Leadership::HandleReport ignores the notice of an earlier launch only if own_.session is 0, as under `metacomm node`.
# CONTROL=1 restarts the replicas' commands before the resume.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

write_settings 'replica_hosts = ["127.0.0.3", "127.0.0.4"]' '[[site]]' 'name = "lab"' 'launcher = "manual"' 'hosts = ["127.0.0.2"]' 'first_port = 9000'
metacomm init --config sites.toml --job job > /dev/null || report_setup_error "metacomm init failed"
compile_held_model
program=("$work_directory/model" 20 1 10)
start_nodes() {
  local host
  for host; do
    restore_host "$host"
    run_on_host "$host" metacomm node --job "$work_directory/job" --output data -- "${program[@]}" >> "$host.log" 2>&1 &
  done
}
start_nodes 127.0.0.{2,3,4}
start_run 127.0.0.1 --job "$work_directory/job"
wait_for_takeover_availability 127.0.0.1
steer_job 127.0.0.1 cancel
wait_for_exit $hang_timeout || report_setup_error "run has not exited after cancel"
release_units

hosts=(127.0.0.2)
[ -z "${CONTROL:-}" ] || hosts+=(127.0.0.{3,4})
for host in "${hosts[@]}"; do kill_host "$host"; done
start_nodes "${hosts[@]}"
for _ in 1 2 3; do
  start_run 127.0.0.1 --job "$work_directory/job"
  wait_for_exit $hang_timeout && [ $exit_status = 0 ] && report_pass "the resume has completed"
done
report_failure "the third resume has exit status $exit_status: $(tail -n 1 127.0.0.1.log)"
