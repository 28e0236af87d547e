#!/bin/bash
# A job of one unobserved site runs inside a batch job. Each member prints its result and the batch job's id. The user
# resumes it in the next batch job, with the same command and files. Only JOB_ID differs, which is no part of a context.
# Expected: status 0.
# CONTROL=1 resumes with the same JOB_ID.
source "$(dirname "$0")/../../lib/barrier.sh"

write_local_site 2 "$(format_unobserved false)"
cat > model.sh <<'SH'
sleep 0.3
echo "job id $JOB_ID"
echo "peak $1"
SH
(echo x; seq -f %g.5 80) > table.csv
arguments=(--config sites.toml --table table.csv -- sh model.sh '{x}')
export JOB_ID=471100
hold_unit 79
start_job "${arguments[@]}"
cancel_job_after 4
release_barrier
is_control || JOB_ID=473250
resume_job $hang_timeout "${arguments[@]}"
((exit_status == 2)) && report_failure "exit status 2: $(grep -o -m 1 "does not reproduce .* unobserved" stderr)"
require_success "the resume"
report_pass "the job is resumed"
