#!/bin/bash
# After a run, the user adds rows and gives every member one more file with --input. The resume is refused, with the
# advice "--accept-changes to keep them", and the user follows it.
# Expected: the 6 saved results are kept, or the refusal says that --accept-changes computes them again.
# CONTROL=1 adds the file with --shared-input.
source "$(dirname "$0")/../../lib/common.sh"

mkdir rain
for index in {1..8}; do echo $index > rain/$index.txt; done
echo 0.035 > roughness.txt
printf '%s\n' x {1..6} > table.csv
arguments=(--workers 2 --table table.csv --input 'rain/{x}.txt:rain.txt' -- sh -c 'printf %s $(cat rain.txt):$$')
run_job $hang_timeout "${arguments[@]}"
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
metacomm export out 2> /dev/null | grep ,saved, > before.csv

printf '%s\n' 7 8 >> table.csv
arguments=(--append "$([ -n "${CONTROL:-}" ] && echo --shared-input || echo --input)" roughness.txt "${arguments[@]}")
resume_job $hang_timeout "${arguments[@]}"
grep -qE 'which computes' stderr && report_pass "the refusal says that units are computed again"
advice=$(grep -o -- '--accept-changes to.*' stderr)
resume_job $hang_timeout --accept-changes "${arguments[@]}"
kept_count=$(metacomm export out 2> /dev/null | grep -cxFf before.csv)
((kept_count == 6)) && report_pass "exit status $exit_status, and the saved results are kept"
report_failure "the advice is '$advice'; with it, exit status $exit_status, and $kept_count of 6 saved results are kept"
