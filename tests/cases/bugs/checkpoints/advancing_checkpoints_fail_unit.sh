#!/bin/bash
# A unit runs for 30 s. Its checkpoint is then lost with the gateways' checkpoint files, and its worker is killed. The
# unit starts again, and its worker is killed 13 more times, each time after newer checkpoints.
# Expected: every attempt continues the previous one, and the unit does not fail.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/api_checkpoints.sh"

compile_stepping_model
printf 'checkpoint_interval = "200ms"\n[[site]]\nname = "lab"\nworkers = 1\n' > sites.toml
metacomm run --quiet --config sites.toml --output out -- ./model 1 100000 2> stderr &
wait_until $hang_timeout has_start_count 1 || report_setup_error "the unit did not start"
sleep 30
worker_pid=$(get_start_field 1 4)
kill -STOP "$worker_pid"
sleep 0.3
((${CONTROL:-0})) || find out/gateways -path '*/checkpoints/*' -delete
kill -KILL "$worker_pid"
for attempt in $(seq 2 14); do
  wait_until $hang_timeout has_start_count $attempt || break
  sleep 1
  kill -KILL "$(get_start_field $attempt 4)"
done
sleep 2

summary="first steps of the attempts: $(cut -d ' ' -f 3 starts | paste -sd ' ');"
summary+=" $(query_status out "'state {state}, failed_count {failed_count}'.format(**status)")"
has_status out "status['failed_count'] > 0" && report_failure "$summary"
has_start_count 14 || report_setup_error "$summary"
report_pass "$summary"
