#!/bin/bash
# The user shares a run with a project's group (chgrp -R, chmod -R o-rwx), makes a backup with `cp -al`, and resumes.
# BreakHardLink copies the mode of the log's files, but not their group. They then belong to the user's primary group,
# and a colleague's export or verify fails with "open out/log/commit: Permission denied".
# Expected: the log's files keep their group, as they do without the backup.
# CONTROL=1 makes the backup with `cp -a`.
source "$(dirname "$0")/../../lib/common.sh"

printf '%s\n' x 1 2 3 > table.csv
run_job $hang_timeout --workers 1 --table table.csv -- printf %s '{x}'
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
# Only root may use a group of which it is no member.
group_id=$({ id -G | tr ' ' '\n' | grep -vx "$(id -g)"; echo 4200; } | head -n 1)
chgrp -R "$group_id" out 2> /dev/null || report_pass "not tested, because the user has no second group"
chmod -R o-rwx out
if [ -n "${CONTROL:-}" ]; then cp -a out backup; else cp -al out backup; fi
metacomm retry out --units 0 > /dev/null || report_setup_error "retry failed"
resume_job $hang_timeout --workers 1 --table table.csv -- printf %s '{x}'
((exit_status == 0)) || report_setup_error "the resume has exit status $exit_status"
paths=$(find out/log \( -name '*.log' -o -name commit -o -name index \) ! -gid "$group_id" -printf "%p ")
[ -z "$paths" ] && report_pass "the log's files have kept their group"
report_failure "these files have lost their group: $paths"
