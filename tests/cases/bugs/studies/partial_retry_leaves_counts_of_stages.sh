#!/bin/bash
# Two rows of a stopped study have failed, and `metacomm retry` selects one. Until the study runs again, `metacomm status` and
# the status page have 1 failure in the header, and 2 in the stage.
# Expected: equal counts.
# Cause: ApplyPendingRetries (src/launcher/supervisor/status_reader.cc) does not know the stage of a unit, so it corrects the
# stages only if no failure remains.
# CONTROL=1 retries both rows.
# Expected failure: open
source "$(dirname "$0")/../../lib/single_host.sh"

write_table 2
printf '%s\n' 'table = "table.csv"' '[[stage]]' 'name = "flood"' 'command = ["sh", "-c", "exit 3 # {x}"]' > study.toml
run_job $hang_timeout --workers 1 --study study.toml
((exit_status == 1)) || report_setup_error "the run has exit status $exit_status"
if is_control; then selection=(); else selection=(--stage flood --units 0); fi
metacomm retry out "${selection[@]}" > stdout 2> stderr || report_setup_error "$(tail -n 1 stderr)"
read -r total_count stage_count < <(query_status out "status['failed_count'], status['stages'][0]['failed_count']")
[ "$total_count" = "$stage_count" ] || report_failure "status has $total_count failures in all, and $stage_count in the stage"
report_pass "both counts are $total_count"
