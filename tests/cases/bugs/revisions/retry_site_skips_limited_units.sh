#!/bin/bash
# Two sites finish a job, and the user looks at its first 4 units with `limit 4`. The user then distrusts site b, gives
# `retry --site b`, removes the limit, and resumes.
# Expected: no result that site b had saved remains, or `retry` says that it leaves some out.
# CONTROL=1 sets no limit.
source "$(dirname "$0")/../../lib/common.sh"

compile_scaled_model
printf '[[site]]\nname = "%s"\nworkers = 1\n' a b > sites.toml
arguments=(--config sites.toml -- ./model 60 1 50)
# Prints unit_id,status,value,nonce of the results of site b.
list_site_results() { metacomm export out --provenance 2> /dev/null | awk -F, '$5 == "b"' | cut -d, -f1-4; }
# Site a may finish the job before site b has started.
run_job_at_both_sites() {
  run_job $hang_timeout "${arguments[@]}"
  ((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
  list_site_results > before.csv
  [ -n "$(awk -F, '$1 >= 4' before.csv)" ]
}
wait_until $hang_timeout run_job_at_both_sites || report_setup_error "site b has saved no unit from 4 on"

[ -n "${CONTROL:-}" ] || metacomm limit out 4 > /dev/null || report_setup_error "limit has failed"
metacomm retry out --site b > retry.log 2>&1 || report_pass "retry is refused"
metacomm limit out --undo > /dev/null 2>&1 || report_setup_error "limit --undo has failed"
resume_job $hang_timeout "${arguments[@]}"
((exit_status == 0)) || report_setup_error "the resume has exit status $exit_status"
kept_count=$(list_site_results | grep -cxFf before.csv)
((kept_count == 0)) && report_pass "every result of site b was computed again"
report_failure "$kept_count of $(wc -l < before.csv) results of site b are kept after: $(cat retry.log)"
