#!/bin/bash
# A stage's `where` on a table column skips the first row, and the summary has no missing_as. That shows before the start, but the
# study computes every other row first. Their depths are temporary, so the remedy then computes all of them again.
# Promise: a summary with a skipped row and no missing_as is refused as early as that shows.
# Expected: a refusal before the last row.
# Cause: only the constructor of SummaryMembers (src/summary/summary_members.cc) tests it, when the summary is written.
# CONTROL=1 adds missing_as.
source "$(dirname "$0")/../../lib/single_host.sh"

{ echo depth; seq 0 20; } > table.csv
cat > study.toml <<STUDY
table = "table.csv"
[[stage]]
name = "flood"
where = ["depth>0"]
command = ["sh", "-c", "sleep 0.5; echo {depth} 0"]
output_column = ["level=-,shape=2,store=temporary"]
[[summary]]
name = "hazard"
field = "flood.level"
$(is_control && echo 'missing_as = 0')
STUDY
run_job $hang_timeout --workers 1 --study study.toml
((exit_status == 0)) && is_control && report_pass "the summary is written"
grep -q missing_as stderr || report_setup_error "exit status $exit_status: $(tail -n 1 stderr)"
grep -q 'saved 20 of 20' stderr || report_pass "refused early: $(tail -n 1 stderr)"
echo 'missing_as = 0' >> study.toml
resume_job $hang_timeout --workers 1 --study study.toml --accept-changes
report_failure "all 20 rows were computed before the refusal; the remedy has status $exit_status after $elapsed_ms ms"
