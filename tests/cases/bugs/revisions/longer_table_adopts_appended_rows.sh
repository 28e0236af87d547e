#!/bin/bash
# A running job with replicas is backed up, gets another row, and ends. The user restores ./out from the backup, and
# resumes it with a table that has that row and one more.
# Expected: the master takes the replicas' log, and computes the last row.
# CONTROL=1 resumes with the table of the replicas.
source "$(dirname "$0")/../../lib/origin_host.sh"

reissue_timeout=20s  # A stalled disk must not move the master while the job is extended.
write_ssh_site
printf '%s\n' x 1 2 3 > table.csv
# The observer ignores paths below /proc.
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out "$@" \
    --table "$work_directory/table.csv" -- \
    sh -c "while test {x} -gt 2 -a -e /proc/$$/cwd/hold; do sleep 0.1; done; printf %s {x}"
}
count_exported_rows() { run_on_origin metacomm export out 2> export.log | grep -c ,saved,; }

touch hold
run_table &
wait_for_origin_status out "status['saved_count'] >= 2 and status['takeover']['is_available']"
back_up_running_job
echo 9 >> table.csv
run_table --append &
wait_for_origin_status out "status['unit_count'] == 4"
rm hold
wait
rm -rf "$origin_home/out"
mv backup "$origin_home/out"
[ "$(count_exported_rows)" = 2 ] || report_setup_error "the restored directory does not export 2 results"

[ -n "${CONTROL:-}" ] || echo 5 >> table.csv
run_table --append
exit_status=$?
row_count=$(count_exported_rows)
summary="the resume has exit status $exit_status, and ./out then exports $row_count results"
((exit_status == 0 && row_count == $(wc -l < table.csv) - 1)) && report_pass "$summary"
report_failure "$summary"
