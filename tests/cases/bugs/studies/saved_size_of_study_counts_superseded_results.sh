#!/bin/bash
# A study is edited, and run again with --accept-changes. Its results have the same size as before, but `metacomm status`
# and the status page show twice the saved size.
# Expected: the size of the current results.
# Cause: saved_bytes is LogState::saved_size, which includes withdrawn units. The planner keeps no size of a member's result.
# CONTROL=1 runs the study again without an edit.
# Expected failure: open
source "$(dirname "$0")/../../lib/single_host.sh"

write_table 4
run_study() {
  printf '%s\n' 'table = "table.csv"' '[[stage]]' 'name = "flood"' "command = [\"echo\", \"{x}$1\"]" > study.toml
  resume_job $hang_timeout --workers 1 "${@:2}" --study study.toml
  require_success "the run"
}
run_study 0
expected=$(query_status out "status['saved_bytes']")
if is_control; then run_study 0; else run_study 1 --accept-changes; fi
actual=$(query_status out "status['saved_bytes']")
[ "$actual" = "$expected" ] || report_failure "status has $actual saved bytes, expected $expected"
report_pass "status has $actual saved bytes"
