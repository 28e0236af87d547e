#!/bin/bash
# A job with replicas has finished, and is backed up. The user appends a wrong row, and then undoes that by restoring
# the table and ./out from the backup. The original command takes the replicas' longer log, which has the same revision,
# and is then refused for its shorter table. From then on ./out exports nothing, also after `metacomm recover`.
# Expected: "A refused resume changes nothing" (CHANGELOG.md), so ./out still exports its 3 results.
# CONTROL=1 appends no row.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
printf '%s\n' x 1 2 3 > table.csv
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out "$@" \
    --table "$work_directory/table.csv" -- printf %s '{x}'
}
count_exported_rows() { run_on_origin metacomm export out 2> export.log | grep -c ,saved,; }

run_table || report_setup_error "the first run has exit status $?"
mkdir backup
cp -a "$origin_home/out" table.csv backup
[ -n "${CONTROL:-}" ] || echo 9 >> table.csv
run_table --append || report_setup_error "the second run has exit status $?"
rm -rf "$origin_home/out"
mv backup/out "$origin_home"
mv backup/table.csv .
[ "$(count_exported_rows)" = 3 ] || report_setup_error "the restored directory does not export 3 results"

run_table
exit_status=$?
row_count=$(count_exported_rows)
summary="the resume has exit status $exit_status, and ./out then exports $row_count results"
((row_count >= 3)) && report_pass "$summary"
report_failure "$summary: $(head -n 1 export.log)"
