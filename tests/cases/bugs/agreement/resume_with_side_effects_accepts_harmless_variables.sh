#!/bin/bash
# Each member writes its own report, and refuses to replace it. The shell that resumes the job has other short variables,
# which change no result.
# Expected: status 0, and every member has its result and its report.
# CONTROL=1 lets members replace their reports.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir reports
write_blocking_model "$(is_control || echo 'set -C;') echo done > $PWD/reports/\$1.txt && printf \$1"
write_table 20
write_local_site 1 'order = "id"'
command=(--config sites.toml --table table.csv -- sh model.sh {x})
QUEUE=short EDITOR=vi start_job "${command[@]}"
cancel_job_after 10
release_barrier
QUEUE=long CONDA_SHLVL=1 resume_job $hang_timeout "${command[@]}"
summary="exit status $exit_status with $(count_saved_rows out) results and $(cat reports/* | wc -l) reports"
[ "$summary" = "exit status 0 with 20 results and 20 reports" ] && report_pass "$summary"
report_failure "$summary: $(tail -n 1 stderr)"
