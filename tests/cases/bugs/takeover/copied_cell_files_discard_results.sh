#!/bin/bash
# The cells of a table name files of 17 MB. The user copies the project with `cp -r`, which keeps every byte but not the
# modification times, and continues the run in the copy.
# Expected: the run continues, and keeps its saved results.
# CONTROL=1 copies with `cp -a`.
source "$(dirname "$0")/../../lib/common.sh"

mkdir project && cd project
printf '%s\n' rain_file rain0.bin rain1.bin > table.csv
for file in rain{0,1}.bin; do head -c 17000000 /dev/zero > $file; done
resume_table() { resume_job $hang_timeout --workers 2 --table table.csv "$@" -- sh -c 'cksum "$1" > /dev/null; printf $(date +%N)' sh '{rain_file}'; }
resume_table
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
metacomm export out > ../before.csv
cd .. && cp "$([ -n "${CONTROL:-}" ] && echo -a || echo -r)" project copy && cd copy || report_setup_error "cp failed"

resume_table
plain_status=$exit_status
((exit_status == 0)) || resume_table --accept-changes
kept_count=$(metacomm export out | grep ,saved, | grep -cxFf ../before.csv)
summary="the resume has exit status $plain_status, and $kept_count of 2 saved results are kept"
((plain_status == 0 && kept_count == 2)) && report_pass "$summary"
report_failure "$summary after --accept-changes"
