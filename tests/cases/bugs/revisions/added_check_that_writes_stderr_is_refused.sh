#!/bin/bash
# The user adds a --check to a finished table run. Every result passes it, but it prints a warning to standard error.
# Expected: status 0, with the saved results.
# CONTROL=1 prints no warning.
source "$(dirname "$0")/../../lib/single_host.sh"

write_table 4
run_job $hang_timeout --workers 1 --table table.csv -- printf 'done %s' {x}
require_success "the first run"
resume_job $hang_timeout --workers 1 --table table.csv --check "$(is_control || echo 'echo deprecated >&2;') grep -q done" \
  -- printf 'done %s' {x}
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
report_job_outcome '$4 == "done " $3' "are wrong"
