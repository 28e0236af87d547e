#!/bin/bash
# Members have side effects, and the first one creates the empty file setup.done. The log keeps that path as missing, since the job
# has written it. The user cancels, runs `chmod -R g+w` on the project, and resumes. The new change time invalidates the writer mark,
# so the resume is refused because of "the new file setup.done", which all saved members but the first have found.
# Expected: status 0, and all 20 members are saved.
# CONTROL=1 leaves out chmod.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir project
write_blocking_model "cd $PWD/project || exit 1
[ -e setup.done ] || { mkdir -p reports && touch setup.done; }
echo done > reports/\$1.txt
printf %s \$1"
write_table 20
write_local_site 1 'order = "id"'
command=(--config sites.toml --table table.csv -- sh model.sh '{x}')
start_job "${command[@]}"
cancel_job_after 10
release_barrier
is_control || chmod -R g+w project
resume_job $hang_timeout "${command[@]}"
saved_count=$(count_saved_rows out)
((exit_status == 0 && saved_count == 20)) && report_pass "all 20 members are saved"
report_failure "exit status $exit_status with $saved_count of 20 members saved: $(tail -n 1 stderr | cut -c 1-120)"
