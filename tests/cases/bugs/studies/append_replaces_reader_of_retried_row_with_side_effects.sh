#!/bin/bash
# A row of a deterministic stage is retried, and gives the same output, so the stochastic row that `highest` has selected stays saved.
# `--append` then adds a row that is not selected, but writes a warning file outside its scratch directory. The saved row of the
# second stage runs again, and gets another value with status 0.
# Promises: L2, L13 and ST17; studies.md: "A `saved` row changes only through a command" that covers it.
# Expected: the selected row keeps its result, since neither its inputs nor its selection have changed.
# Cause: StudyPlanner::HasRewrittenFiles exempts final units, but not the conditional ones that each append makes of a selection's rows.
# CONTROL=1 leaves out the retry.
source "$(dirname "$0")/../../lib/single_host.sh"

cat > study.toml <<STUDY
table = "events.csv"
[[stage]]
name = "runoff"
command = ["sh", "-c", "echo \$1; [ \$1 -gt 5 ] || echo dry > $PWD/logs/\$1", "sh", "{rain}"]
output_column = ["peak=-,shape=scalar"]
[[stage]]
name = "flood"
highest = { count = 1, by = ["runoff.peak"] }
command = ["sh", "-c", "od -An -N3 -tu4 /dev/urandom", "sh", "{runoff.peak}"]
output_column = ["depth=-,shape=scalar"]
STUDY
mkdir logs
printf '%s\n' rain 90 10 > events.csv
run_job $hang_timeout --workers 2 --study study.toml
require_success "the first run"
if ! is_control; then
  metacomm retry out --stage runoff --units 0 > /dev/null
  resume_job $hang_timeout --workers 2 --study study.toml
  require_success "the retry"
fi
metacomm export out --stage flood --fields depth --status saved > before.csv 2> /dev/null

for rain in 1 2; do
  echo $rain >> events.csv
  resume_job $hang_timeout --workers 2 --study study.toml --append
  require_success "the append"
done
metacomm export out --stage flood --fields depth --status saved > after.csv 2> /dev/null
cmp -s before.csv after.csv && report_pass "the saved row is kept"
report_failure "--append has replaced $(tail -n 1 before.csv) by $(tail -n 1 after.csv), with status 0"
