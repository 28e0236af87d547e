#!/bin/bash
# Rows are appended to a running table job with replicas, which then finishes. The directory out/log is lost, and the
# user repeats the last command.
# Expected: the 70 saved results come back from the two intact replicas, or the run is refused.
# CONTROL=1 starts with all 70 rows.
source "$(dirname "$0")/../../lib/origin_host.sh"

reissue_timeout=20s  # A stalled disk must not move the master while the job is extended.
write_ssh_site
write_table() { { echo x; seq "$1"; } > table.csv; }
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out --append \
    --table "$work_directory/table.csv" -- sh -c 'sleep 0.1; printf %s {x}:$(date +%N)'
}
write_table "$([ -n "${CONTROL:-}" ] && echo 70 || echo 60)"
run_table &
wait_for_origin_status out "status['saved_count'] > 3"
if [ -z "${CONTROL:-}" ]; then
  write_table 70
  run_table || report_setup_error "--append has exit status $?"
fi
wait
run_on_origin metacomm export out | grep ,saved, > before.csv
(($(wc -l < before.csv) == 70)) || report_setup_error "the job has not saved 70 results"

rm -rf "$origin_home/out/log"
run_table
exit_status=$?
replaced_count=$(run_on_origin metacomm export out | grep ,saved, | grep -cvxFf before.csv)
summary="exit status $exit_status, and $replaced_count of 70 saved results were replaced"
((replaced_count == 0)) && report_pass "$summary"
report_failure "$summary"
