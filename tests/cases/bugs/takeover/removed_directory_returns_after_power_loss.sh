#!/bin/bash
# A power loss ends a job with replicas. The user abandons that run: `metacomm cancel out`, `rm -rf out`, and starts
# another experiment in ./out. After the refusal, the user cancels and removes it twice more.
# Expected: the new experiment runs, at the latest once the restored directory has been cancelled and removed.
# CONTROL=1 leaves out the power loss.
source "$(dirname "$0")/../../lib/origin_host.sh"

compile_scaled_model
write_ssh_site
run_model() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out \
    -- "$work_directory/model" "$@"
}
run_model 3000 1 100 &
wait_for_origin_status out "status['takeover']['is_available'] and status['saved_count'] >= 20"
if [ -z "${CONTROL:-}" ]; then
  for host in 127.0.0.{1..3}; do kill_host "$host"; done
  for host in 127.0.0.{1..3}; do restore_host "$host"; done
fi

for attempt in 1 2 3; do
  run_on_origin metacomm cancel out
  wait
  rm -rf "$origin_home/out"
  run_model 10 2 10 2> run.log && report_pass "attempt $attempt has run the new experiment"
  exit_status=$?
done
report_failure "the third attempt has exit status $exit_status: $(tail -n 1 run.log)"
