#!/bin/bash
# Each member removes and rewrites its file in $WORK/$RUN. The resume has another WORK, and sets RUN for the first time.
# Expected: no member runs with the new WORK and the earlier RUN, which would replace the files of another job.
# CONTROL=1 sets RUN in both launches.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir -p first/b second/b
for row in $(seq 20); do echo other > second/$row; done
write_blocking_model 'rm -f "$WORK/$RUN/$1"; echo done > "$WORK/$RUN/$1"; printf $1'
write_table 20
write_local_site 1 'order = "id"'
sed -i '1i live_variables = ["WORK", "RUN"]' sites.toml
command=(--config sites.toml --table table.csv -- sh model.sh {x})
! is_control || export RUN=b
WORK=$PWD/first start_job "${command[@]}"
cancel_job_after 4
release_barrier
WORK=$PWD/second RUN=b resume_job $hang_timeout "${command[@]}"
require_success "the resume"
kept_count=$(grep -rl other second | wc -l)
((kept_count == 20)) && report_pass "all 20 files of the other job are kept"
report_failure "$kept_count of the other job's 20 files are kept"
