#!/bin/bash
# `metacomm run --job job --unit-timeout 5s` has a manual site, and one of four members hangs. With CONTROL=1, the
# configuration has unit_timeout = "5s" instead.
# Expected: the member fails after three attempts, and the run has exit status 1; or the option is refused.
source "$(dirname "$0")/../../lib/common.sh"

options=(--unit-timeout 5s)
[ -z "${CONTROL:-}" ] || { options=(); echo 'unit_timeout = "5s"' > sites.toml; }
cat >> sites.toml <<TOML
log_replicas = 0

[[site]]
name = "lab"
launcher = "manual"
hosts = ["127.0.0.2"]
workers = 2
first_port = $(choose_first_port)
TOML
printf '%s\n' seconds 0 0 0 1000 > table.csv

metacomm init --config sites.toml --job job > init.log 2>&1 || report_setup_error "init failed: $(tail -n 1 init.log)"
timeout -k 5 $hang_timeout metacomm run --quiet --job job "${options[@]}" --output out --table table.csv -- sleep {seconds} 2> run.log &
run_pid=$!
has_started_or_ended() { [ -s out/table_program ] || ! is_job_running $run_pid; }
wait_until $hang_timeout has_started_or_ended
if [ ! -s out/table_program ]; then
  grep -q -e --unit-timeout run.log && report_pass "the option is refused: $(tail -n 1 run.log)"
  report_setup_error "the run did not start: $(tail -n 1 run.log)"
fi
metacomm node --job job --host 127.0.0.2 --output host_data -- $(cat out/table_program) > node.log 2>&1 &
wait $run_pid
exit_status=$?

summary="exit status $exit_status, $(query_status out "status['saved_count'], 'saved,', status['failed_count'], 'failed'")"
has_status out "status['saved_count'] == 3" || report_setup_error "$summary"
((exit_status == 1)) && report_pass "$summary"
report_failure "after $hang_timeout s with a timeout of 5 s: $summary"
