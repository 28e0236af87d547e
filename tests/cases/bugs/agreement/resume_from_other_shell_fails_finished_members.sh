#!/bin/bash
# Each member redirects its model's output to its own log, and the model refuses to replace its output directory. The job
# is stopped with no member half done, and resumed from a shell with one more variable, which nothing reads. The check
# repeats finished members, which empties their logs. Their results are then discarded, and they fail for good.
# Expected: status 0, and all 20 members are saved with their logs.
# CONTROL=1 resumes with the same variables.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir logs runs
write_blocking_model "(mkdir $PWD/runs/\$1 && echo normal termination) > $PWD/logs/\$1.log && printf \$1"
write_table 20
write_local_site 1 'order = "id"'
command=(--config sites.toml --table table.csv -- sh model.sh '{x}')
start_job "${command[@]}"
cancel_job_after 10
release_barrier
is_control || export UNREAD_SHELL_LEVEL=1
resume_job $hang_timeout "${command[@]}"
summary="exit status $exit_status with $(count_saved_rows out) results and $(cat logs/* | wc -l) complete logs"
[ "$summary" = "exit status 0 with 20 results and 20 complete logs" ] && report_pass "$summary"
report_failure "$summary"
