#!/bin/bash
# Promise: an attempt fails if --check fails, and the check reads the member's standard output.
# Expected: with --discard-stdout, the check still reads the whole standard output, or the options are refused.
# CONTROL=1 omits --discard-stdout.
source "$(dirname "$0")/../../lib/formats.sh"

options=(--workers 1 $(select_variant --discard-stdout "") --output-column v=result.txt)
model='echo "ERROR: the solver diverged"; seq 100000; echo 1.5 > result.txt'
run_table "${options[@]}" --check '! grep -q ERROR' -- sh -c "$model"
check_outcome "a member that prints ERROR" v none 'check'

model='echo "Mass balance closed"; seq 100000; echo 1.5 > result.txt'
run_table "${options[@]}" --check 'grep -q "Mass balance closed"' -- sh -c "$model"
((exit_status == 2)) || check_outcome "a valid member" v 1.5
report_findings
