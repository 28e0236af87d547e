#!/bin/bash
# Members write their own reports. If WORK is set, each works in $WORK/$RUN_NAME/MEMBER, and removes that afterwards. The
# user resumes the job with WORK and RUN_NAME set. The check keeps the long WORK and unsets the short RUN_NAME. With
# these variables, which no launch had, a member removes $WORK/MEMBER, which belongs to an earlier study.
# Expected: the earlier study's files are intact.
# CONTROL=1 has a RUN_NAME of more than 6 characters.
source "$(dirname "$0")/../../lib/barrier.sh"

unset WORK RUN_NAME
mkdir -p reports work/{1..20}
for directory in work/*; do echo 1.5 > "$directory/peak.txt"; done
write_blocking_model "directory=\${WORK:-.}/\$RUN_NAME/\$1; mkdir -p \$directory; printf \$1 > \$directory/flow.txt
tee $PWD/reports/\$1.txt < \$directory/flow.txt; rm -r \$directory"
write_table 20
write_local_site 1 'order = "id"'
sed -i '1i live_variables = ["WORK", "RUN_NAME"]' sites.toml
command=(--config sites.toml --table table.csv -- sh model.sh '{x}')
start_job "${command[@]}"
cancel_job_after 10
release_barrier
WORK=$PWD/work RUN_NAME=$(is_control && echo flood2021 || echo flood) resume_job $hang_timeout "${command[@]}"
file_count=$(find work -name peak.txt | wc -l)
((file_count == 20)) || report_failure "exit status $exit_status, and $file_count of the earlier study's 20 files are left"
require_success "the resume"
report_pass "the earlier study's files are intact"
