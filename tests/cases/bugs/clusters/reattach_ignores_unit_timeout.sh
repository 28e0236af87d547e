#!/bin/bash
# A member hangs, and the terminal of `run` was closed. The user repeats the command with --unit-timeout 1s.
# Expected: the member fails and the job ends with status 1, or the command is refused with status 2.
# CONTROL=1 cancels the job first.
source "$(dirname "$0")/../../lib/common.sh"

printf '%s\n' seconds 0 600 > table.csv
printf 'max_attempts = 1\n[[site]]\nname = "a"\nworkers = 2\n' > sites.toml
arguments=(--config sites.toml --table table.csv -- sleep '{seconds}')
metacomm run --quiet --output out "${arguments[@]}" > first.log 2>&1 &
first_pid=$!
wait_for_saved_count out 1
{ kill -KILL $first_pid && wait $first_pid; } 2> /dev/null
[ -z "${CONTROL:-}" ] || metacomm cancel out > /dev/null
resume_job $hang_timeout --unit-timeout 1s "${arguments[@]}"
((exit_status == 1 || exit_status == 2)) && report_pass "the command has exit status $exit_status"
report_failure "the member still ran after $hang_timeout s; the command printed: $(head -1 stderr)"
