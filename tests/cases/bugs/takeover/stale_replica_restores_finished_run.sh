#!/bin/bash
# A replica's host dies during a job, which ends normally with all results in ./out. The user archives ./out. When the
# host is back, the user starts another experiment in ./out, on that host and a new one.
# Expected: status 0, and the ten results of the new experiment.
# CONTROL=1 leaves out the host's death.
source "$(dirname "$0")/../../lib/origin_host.sh"

compile_held_model
write_ssh_site
run_model() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out \
    -- "$work_directory/model" "$@"
}
run_model 60 1 100 &
run_pid=$!
wait_for_origin_status out "status['takeover']['is_available'] and status['saved_count'] >= 10"
[ -n "${CONTROL:-}" ] || kill_host 127.0.0.3
release_units
wait $run_pid || report_setup_error "the first run has exit status $?"
mv "$origin_home/out" "$origin_home/archive"
restore_host 127.0.0.3

sed -i 's/"127.0.0.2"/"127.0.0.4"/' sites.toml
run_model 10 2 10 2> run.log
exit_status=$?
((exit_status == 0)) && report_pass "the new experiment has run"
report_failure "the new experiment has exit status $exit_status: $(head -n 2 run.log | tr '\n' ' ')"
