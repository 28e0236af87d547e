#!/bin/bash
# A complete study has a stochastic stage with a temporary file, which a `group_by` stage reads. `--append` adds a row to an existing group,
# and ends with status 1 and "The saved results are unchanged". But the saved result of that group is gone, and removing the row is refused.
# Promises: L13 (a refused resume changes nothing), CF3; studies.md: "the run ends with status 1 and keeps them".
# Expected: the group's saved result can still be exported, or the message does not claim that.
# Cause: MemberTracker::UpdateMember withdraws the group's conditional unit once its input hash differs, before the restorations that
# its new execution needs have ended. StudyPlanner::DescribeUnrestorableMembers prints the claim in any case.
# CONTROL=1 appends the row to a new group.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > study.toml <<'STUDY'
table = "events.csv"
[[stage]]
name = "runoff"
command = ["sh", "-c", "od -An -N3 -tu4 /dev/urandom > flow.txt", "sh", "{storm}"]
output_file = ["flow=flow.txt,store=temporary"]
[[stage]]
name = "annual"
group_by = "year"
command = ["sh", "-c", "cat \"$@\" | cksum | cut -d \" \" -f 1", "sh", "{runoff.flow}"]
output_column = ["total=-,shape=scalar"]
STUDY
printf '%s\n' year,storm 2001,a 2001,b 2002,c > events.csv
run_job $hang_timeout --workers 2 --study study.toml
require_success "the first run"
metacomm export out --stage annual --fields total --status saved > before.csv 2> /dev/null

if is_control; then echo 2003,d; else echo 2001,d; fi >> events.csv
resume_job $hang_timeout --workers 2 --study study.toml --append
metacomm export out --stage annual --fields total > after.csv 2> /dev/null
lost_count=$(count_replaced_rows before.csv after.csv)
((lost_count > 0)) && grep -q 'saved results are unchanged' stderr &&
  report_failure "status $exit_status and 'The saved results are unchanged', but $lost_count of 2 saved groups have no result"
report_pass "status $exit_status; $lost_count saved groups have changed"
