#!/bin/bash
# As in check_appends_to_file_of_saved_member, but each member opens its file with O_RDWR and seeks the end, as Fortran's
# position='append' does. The files begin with a header.
# Expected: each member's file has the header and one line.
# CONTROL=1 resumes with the same variable, so that no check runs.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir series
for x in $(seq 12); do echo discharge > "series/$x.txt"; done
printf '%s' 'import os, sys; file = os.open(sys.argv[1], os.O_RDWR); os.lseek(file, 0, os.SEEK_END); os.write(file, b"1\n")' > extend.py
write_blocking_model "$python $PWD/extend.py $PWD/series/\$1.txt; printf \$1"
write_table 12
write_local_site 1 $'order = "id"\nlive_variables = ["LICENSE_SERVER"]'
command=(--config sites.toml --table table.csv -- sh model.sh '{x}')
LICENSE_SERVER=first start_job "${command[@]}"
cancel_job_after 10
release_barrier
LICENSE_SERVER=$(is_control && echo first || echo second) resume_job $hang_timeout "${command[@]}"
require_success "the resume"
line_count=$(cat series/*.txt | wc -l)
((line_count == 24)) && report_pass "each file has two lines"
report_failure "exit status 0, and the files of 12 members have $line_count lines"
