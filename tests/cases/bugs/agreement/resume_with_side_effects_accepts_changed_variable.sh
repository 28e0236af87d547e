#!/bin/bash
# Each member of a job of one site writes its own report, so units have side effects. The model reads RAIN_SCALE, which
# has another value in the shell that resumes the job.
# Expected: every result has the first value, or the resume has a nonzero status.
# CONTROL=1 writes no reports.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir reports
write_blocking_model 'printf $((RAIN_SCALE * $1))'
is_control || echo "echo done > $PWD/reports/\$1.txt" >> model.sh
write_table 20
write_local_site 1 'order = "id"'
command=(--config sites.toml --table table.csv -- sh model.sh {x})
RAIN_SCALE=10 start_job "${command[@]}"
cancel_job_after 4
release_barrier
RAIN_SCALE=20 resume_job $hang_timeout "${command[@]}"
report_job_outcome '$4 == 10 * $3' "come from the second RAIN_SCALE"
