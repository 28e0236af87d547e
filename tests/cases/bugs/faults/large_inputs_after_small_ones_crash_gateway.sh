#!/bin/bash
# Promise: an input may have 256 MiB; B2, every unit ends with a saved result.
# Expected: 4,000 units of 4 ms complete, of which 40 consecutive ones have inputs of 30 MB and the others of 8 bytes.
# CONTROL=1 gives those 40 units inputs of 3 MB.
source "$(dirname "$0")/../../lib/sized_inputs.sh"

compile_sized_model
large_size=$([ -n "${CONTROL:-}" ] && echo 3000000 || echo 30000000)
printf '[[site]]\nname = "%s"\nworkers = %d\ngateways = 1\n' home 0 far 1 > sites.toml
metacomm run --quiet --output out --config sites.toml -- ./model 4000 2000 40 $large_size 4000 > stdout 2> stderr &
run_pid=$!

count_gateway_exits() { cat out/logs/far.log 2> /dev/null | grep -c '^\[gateway.* exited with status'; }
has_ended_or_crashed_repeatedly() { ! is_job_running $run_pid || (($(count_gateway_exits) >= 4)); }
wait_until $hang_timeout has_ended_or_crashed_repeatedly
summary="$(query_status out "status['saved_count']") of 4000 saved after $SECONDS s; the gateway exited $(count_gateway_exits) times"
(($(count_gateway_exits) == 0)) || report_failure "$summary: $(grep -m 1 -o 'last error output.*' out/logs/far.log)"
is_job_running $run_pid && report_setup_error "the job has not ended: $summary"
wait $run_pid || report_failure "exit status $?: $summary"
report_pass "$summary"
