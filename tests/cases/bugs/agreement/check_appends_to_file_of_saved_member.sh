#!/bin/bash
# Each member appends its discharge to a file of its own, which does not count as a side effect. The job is cancelled while
# no member has appended without being saved, and resumed with another value of a live variable. The check repeats a saved member.
# Expected: each member's file has one line.
# CONTROL=1 opens the files with O_TRUNC.
# shellcheck disable=SC2016 # The model expands its variables.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir series
write_blocking_model "echo \$1 $(is_control && echo '>' || echo '>>') $PWD/series/\$1.txt; printf \$1"
write_table 12
write_local_site 1 $'order = "id"\nlive_variables = ["LICENSE_SERVER"]'
command=(--config sites.toml --table table.csv -- sh model.sh '{x}')
LICENSE_SERVER=first start_job "${command[@]}"
cancel_job_after 10
release_barrier
LICENSE_SERVER=second resume_job $hang_timeout "${command[@]}"
require_success "the resume"
line_count=$(cat series/*.txt | wc -l)
((line_count == 12)) && report_pass "each file has one line"
report_failure "exit status 0, and the files of 12 members have $line_count lines"
