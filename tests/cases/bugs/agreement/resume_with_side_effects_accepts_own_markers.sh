#!/bin/bash
# Members with side effects test for files that appear before a resume: a marker that the first member creates, their own markers,
# a directory and a log that the user creates, and the marker that the user has removed again. Some are retried.
# Expected: with the user's directory and log in ignored_paths, status 0, and all 20 members are saved.
# CONTROL=1 does not retry them.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir reports
write_blocking_model "cd $PWD || exit 1
[ -e ready ] || touch ready
[ -e reports/\$1.done ] || echo done > reports/\$1.txt
[ ! -d archive ] || [ ! -f run.log ] || [ ! -e stop ] || exit 1
touch reports/\$1.done; printf \$1"
write_table 20
write_local_site 2 'order = "id"'
command=(--config sites.toml --table table.csv -- sh model.sh {x})
start_job "${command[@]}"
cancel_job_after 10
release_barrier
mkdir archive
echo resumed > run.log
touch stop && rm stop
is_control || metacomm retry out --units 0-9 > /dev/null || report_setup_error "retry has failed"
resume_job $hang_timeout "${command[@]}"
((exit_status == 2)) && grep -q 'ignored_paths = \["archive"\]' stderr || report_failure "exit status $exit_status without ignored_paths"
declare_paths ignored_paths archive run.log
resume_job $hang_timeout "${command[@]}"
((exit_status == 0)) || report_failure "exit status $exit_status: $(tail -n 1 stderr)"
report_job_outcome '$4 == $3' "are wrong"
