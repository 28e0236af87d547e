#!/bin/bash
# The master's host dies, and a replica finishes the job. When the host is back, the user removes the output directory,
# and runs the model with another argument at the same path. That run completes without a fault. The user then exports
# the results on a replica's host, as after the first run.
# Expected: the results of the second run, or a refusal.
# CONTROL=1 has no first run.
source "$(dirname "$0")/../../lib/origin_host.sh"

compile_held_model
write_ssh_site
output_directory=$work_directory/home/out
run_model() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output "$output_directory" \
    -- "$work_directory/model" 100 "$1" 100
}
has_replica_finished() { (($(run_on_host 127.0.0.2 metacomm export "$output_directory" 2> /dev/null | grep -c ,saved,) == 100)); }
has_no_processes() { [ -z "$(list_host_pids 127.0.0.2; list_host_pids 127.0.0.3)" ]; }

if [ -z "${CONTROL:-}" ]; then
  run_model 1 &
  wait_for_origin_status "$output_directory" "status['takeover']['is_available'] and status['saved_count'] >= 20"
  kill_host 127.0.0.1
  release_units
  wait_until $hang_timeout has_replica_finished || report_setup_error "no replica has finished the job"
  wait_until $hang_timeout has_no_processes || report_setup_error "the first run has not stopped"
  restore_host 127.0.0.1
  rm -rf "$origin_home/out"
fi
release_units
run_model 7 || report_setup_error "the second run has exit status $?"
wait_until $hang_timeout has_no_processes

for host in 127.0.0.2 127.0.0.3; do
  run_on_host $host metacomm export "$output_directory" > export.csv 2> export.log || continue
  wrong_count=$(awk -F, '$2 == "saved" && $3 != 7 * ($1 + 1)' export.csv | wc -l)
  ((wrong_count == 0)) ||
    report_failure "the export on $host has status 0, and $wrong_count results of the first run ($(head -c 300 export.log))"
done
report_pass "no export has a result of another run"
