#!/bin/bash
# Each member writes its own report, so units have side effects. The model only tests whether the file `breach` exists,
# which the user creates before a resume.
# Expected: every result is that without the file, or the resume has a nonzero status.
# CONTROL=1 writes no reports.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir reports
write_blocking_model "if [ -e $PWD/breach ]; then printf \$((20 * \$1)); else printf \$((10 * \$1)); fi"
is_control || echo "echo done > $PWD/reports/\$1.txt" >> model.sh
write_table 20
write_local_site 1 'order = "id"'
command=(--config sites.toml --table table.csv -- sh model.sh {x})
start_job "${command[@]}"
cancel_job_after 4
release_barrier
touch breach
resume_job $hang_timeout "${command[@]}"
report_job_outcome '$4 == 10 * $3' "have found the new file"
