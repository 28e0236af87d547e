#!/bin/bash
# Four units have 10 s of checkpointed work on the two gateways of a manual site. The job is stopped and resumed, and
# the second gateway is started 6 s after the first one and the workers.
# Expected: all four units are continued.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/api_checkpoints.sh"

compile_stepping_model
cat > sites.toml <<TOML
checkpoint_interval = "500ms"
log_replicas = 0
[[site]]
name = "lab"
launcher = "manual"
hosts = ["127.0.0.2", "127.0.0.3"]
workers = 4
first_port = $(choose_first_port)
TOML
start_gateway() { metacomm gateway --job out --index "$1" --host 127.0.0.$(($1 + 2)) &> /dev/null & }
# start_job DELAY_SECONDS starts every process, and the second gateway after that delay.
start_job() {
  metacomm run --quiet --config sites.toml --output out -- ./model 4 400 2> stderr &
  wait_until $hang_timeout has_status out "status['state'] in ('starting', 'running', 'stalled')" ||
    report_setup_error "the master did not start: $(tail -1 stderr)"
  start_gateway 0
  metacomm worker --job out --host 127.0.0.4 --count 4 -- ./model 4 400 &> /dev/null &
  sleep "$1"
  start_gateway 1
}
touch hold
start_job 0
wait_until $hang_timeout has_start_count 4 || report_setup_error "4 units did not start"
sleep 10
wait_until $hang_timeout has_checkpoint_count 4 || report_setup_error "some units have no checkpoint"
metacomm cancel out > /dev/null
kill -KILL $(jobs -pr) 2> /dev/null
wait 2> /dev/null
sleep 1
has_checkpoint_count 4 || report_setup_error "the cancellation has removed a checkpoint"
rm hold
start_job $((${CONTROL:-0} ? 0 : 6))
wait_until $hang_timeout has_status out "status['state'] == 'complete'" || report_setup_error "the resumed job did not end"

restarted_count=$(count_saved_rows out '$3 == 0')
summary="$restarted_count of 4 units were computed again from step 0; attempts after the resume (unit, site, step):"
summary+=" $(tail -n +5 starts | cut -d ' ' -f 1-3 | paste -sd ,)"
((restarted_count == 0)) && report_pass "$summary"
report_failure "$summary"
