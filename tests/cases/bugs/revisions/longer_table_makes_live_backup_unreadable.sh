#!/bin/bash
# A running job with replicas is backed up. The user appends a wrong row to it, and the job ends. The user restores ./out
# from the backup, and appends two correct rows. The launch's table is longer than the replicas', so the master takes
# their log, and is then refused for the wrong row. From then on ./out exports nothing.
# Expected: "A refused resume changes nothing" (CHANGELOG.md), so ./out still exports its 2 results.
# CONTROL=1 appends one correct row, which is refused before the log changes.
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

printf '%s\n' x 1 2 3 4 > table.csv
[ -n "${CONTROL:-}" ] || echo 5 >> table.csv
run_table --append
exit_status=$?
row_count=$(count_exported_rows)
summary="the resume has exit status $exit_status, and ./out then exports $row_count results"
((row_count >= 2)) && report_pass "$summary"
report_failure "$summary: $(tail -n 1 export.log)"
