#!/bin/bash
# A running job was started with --recompute. The user raises the worker count and
# repeats the command, as docs/clusters.md says. That is refused with "is in use by another run", or with "another
# program or configuration" if no terminal is attached. docs/revisions.md says that the repeated option only resumes.
# Expected: the job gets the second worker.
# CONTROL=1 omits --recompute from the repeated command.
source "$(dirname "$0")/../../lib/common.sh"

printf '%s\n' x 1 2 3 > table.csv
run_job $hang_timeout --workers 1 --table table.csv -- sh -c 'echo {x}'
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
run_table() { exec metacomm run --quiet --output out --table table.csv "$@" -- sh -c 'sleep 1000; echo {x}'; }
run_table --workers 1 --recompute 2> first.log &
wait_until $hang_timeout has_status out "status['running_count'] == 1" || report_setup_error "no member has started"

options=(--workers 2)
[ -n "${CONTROL:-}" ] || options+=(--recompute)
run_table "${options[@]}" 2> second.log &
second_pid=$!
has_two_workers() { has_status out "status['sites'][0]['worker_count'] == 2"; }
has_outcome() { has_two_workers || ! kill -0 $second_pid 2> /dev/null; }
wait_until $hang_timeout has_outcome
has_two_workers && report_pass "the job has 2 workers"
report_failure "the job has 1 worker: $(head -n 1 second.log | cut -c 1-70)"
