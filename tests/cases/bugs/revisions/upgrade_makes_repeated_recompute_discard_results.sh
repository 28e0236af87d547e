#!/bin/bash
# A user's run script has had --recompute since the job's first start, with release 0.3.0. After the upgrade, the user
# repeats it with the same files and variables. RELEASE_PREFIX must name the installation of release 0.3.0.
# Expected: nothing is computed again, as when release 0.3.0 repeats the command.
# CONTROL=1 uses the current release for every start.
# Expected failure: open
source "$(dirname "$0")/../known/known_common.sh"

current_executable=$(command -v metacomm)
first_executable=${RELEASE_PREFIX:-}/bin/metacomm
! is_control || first_executable=$current_executable
[ -x "$first_executable" ] || report_setup_error "RELEASE_PREFIX does not name an installation of release 0.3.0"
mkdir bin
PATH=$PWD/bin:$PATH
write_table 10
echo "echo \$1 >> $PWD/executions.log; echo \$1" > model.sh
for executable in "$first_executable" "$first_executable" "$current_executable"; do
  ln -sf "$executable" bin/metacomm
  : > executions.log
  resume_job 18 --workers 2 --recompute --table table.csv -- sh model.sh '{x}'
  require_success "the run"
done
execution_count=$(wc -l < executions.log)
((execution_count < 10)) && report_pass "the repeated command has only resumed the job"
report_failure "the repeated command has discarded all 10 results, and computed them again"
