#!/bin/bash
# A job with replicas has finished in ./out. The user copies it to ./variant, renames ./out to ./final, and tries
# another model in ./variant with --recompute. The user removes that experiment, and repeats the original command on
# ./final.
# Expected: ./final keeps its results.
# CONTROL=1 renames ./out only after the run in the copy.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
printf '%s\n' x 1 2 3 4 5 6 > table.csv
# run_table DIRECTORY FACTOR [OPTION...]
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output "$1" "${@:3}" \
    --table "$work_directory/table.csv" -- sh -c "sleep 0.3; printf %s \$(({x} * $2))"
}
run_table out 1 || report_setup_error "the first run has exit status $?"
run_on_origin metacomm export out > before.csv || report_setup_error "the export failed"
cp -a "$origin_home/out" "$origin_home/variant"
[ -n "${CONTROL:-}" ] || mv "$origin_home/out" "$origin_home/final"
run_table variant 2 --recompute
[ -z "${CONTROL:-}" ] || mv "$origin_home/out" "$origin_home/final"
rm -rf "$origin_home/variant"

run_table final 1
exit_status=$?
run_on_origin metacomm export final > after.csv 2> export.log
kept_count=$(grep -cxFf <(tail -n +2 before.csv) after.csv)
summary="the repeated command has exit status $exit_status, and ./final exports $kept_count of its 6 results"
((kept_count == 6)) && report_pass "$summary"
report_failure "$summary: $(cut -c 1-110 export.log)"
