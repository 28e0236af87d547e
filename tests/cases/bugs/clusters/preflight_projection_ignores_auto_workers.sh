#!/bin/bash
# One site has workers = "auto" on eight processors. CONTROL=1 sets workers = 8 instead.
# Expected: for 160 members of 0.5 s, preflight projects about 16 units/s, which the run reaches, or no rate at all.
source "$(dirname "$0")/../../lib/common.sh"

processors=$("$python" -c 'import os; print(*sorted(os.sched_getaffinity(0))[:8], sep=",")')
taskset -pc "$processors" $$ > /dev/null || report_setup_error "taskset failed"
(($(nproc) >= 4)) || report_setup_error "the case needs four processors"
workers='"auto"'
[ -z "${CONTROL:-}" ] || workers=$(nproc)
printf '[[site]]\nname = "lab"\nworkers = %s\n' "$workers" > sites.toml
(echo x; seq 160) > table.csv
arguments=(--config sites.toml --table table.csv -- sh -c 'sleep 0.5; printf {x}')

timeout -k 5 $hang_timeout metacomm preflight --wait 20s "${arguments[@]}" > preflight.log 2>&1 ||
  report_setup_error "preflight failed: $(tail -n 1 preflight.log)"
projection=$(grep -o 'time: .* units/s' preflight.log) || report_pass "preflight projects no rate"
run_job $hang_timeout "${arguments[@]}"
[ $exit_status = 0 ] || report_setup_error "the run has exit status $exit_status"

projected_rate=$(awk '{ print $(NF - 1) }' <<< "$projection")
summary="workers = $workers on $(nproc) processors: preflight says '$projection', and the run took $elapsed_ms ms"
awk "BEGIN { exit !(160 / $projected_rate <= 2 * $elapsed_ms / 1000) }" && report_pass "$summary"
report_failure "$summary"
