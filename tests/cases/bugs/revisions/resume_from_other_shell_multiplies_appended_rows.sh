#!/bin/bash
# Each member appends to its own series on the shared file system, and writes the sum to its own report. The job is
# stopped with no member half done, and resumed from a shell with one more variable, which nothing reads. The check
# repeats a finished member several times, discards its correct result, and saves that of the last execution.
# Expected: every result is the member's sum, or the status is nonzero.
# CONTROL=1 resumes with the same variables.
# shellcheck disable=SC2016 # awk expands its variables.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir reports
write_blocking_model "cd $PWD/reports; echo \$1 >> \$1.series
awk '{ sum += \$1 } END { printf sum }' \$1.series | tee \$1.txt"
write_table 20
write_local_site 1 'order = "id"'
command=(--config sites.toml --table table.csv -- sh model.sh '{x}')
start_job "${command[@]}"
cancel_job_after 10
release_barrier
is_control || export UNREAD_SHELL_LEVEL=1
resume_job $hang_timeout "${command[@]}"
report_job_outcome '$4 == $3' "include the rows of repetitions"
