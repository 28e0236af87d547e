#!/bin/bash
# The user names the run's table as the --output of `metacomm summarize`.
# Expected: a refusal, as from `export`, which CONTROL=1 uses.
source "$(dirname "$0")/../../lib/serial.sh"

write_table 4
cp table.csv original.csv
run_job $hang_timeout --workers 2 --table table.csv --output-column flow=flow.txt -- sh -c 'echo {x} > flow.txt'
require_success "the run"
arguments=(summarize --field flow)
[ -z "${CONTROL:-}" ] || arguments=(export)
metacomm "${arguments[@]}" out --output table.csv
exit_status=$?
cmp -s table.csv original.csv && report_pass "the table is unchanged"
report_failure "exit status $exit_status, and the table is overwritten"
