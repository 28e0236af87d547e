#!/bin/bash
# A job with replicas has finished in ./out. The user copies it to ./variant on a second workstation, which reaches the
# same cluster, and runs another model there with --recompute. Later the original command is repeated on ./out.
# Expected: ./out keeps its results.
# CONTROL=1 makes the copy on the original's host.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
sed -i /master_host/d sites.toml
printf '%s\n' x 1 2 3 4 5 6 > table.csv
# run_table HOST DIRECTORY FACTOR [OPTION...]
run_table() {
  run_on_host "$1" timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output "$2" "${@:4}" \
    --table "$work_directory/table.csv" -- sh -c "sleep 0.3; printf %s \$(({x} * $3))"
}
copy_host=127.0.0.4
[ -z "${CONTROL:-}" ] || copy_host=127.0.0.1

run_table 127.0.0.1 out 1 || report_setup_error "the first run has exit status $?"
run_on_origin metacomm export out > before.csv || report_setup_error "the export failed"
cp -a "$origin_home/out" "disks/$copy_host/home/variant"
run_table $copy_host variant 2 --recompute

run_table 127.0.0.1 out 1
exit_status=$?
run_on_origin metacomm export out > after.csv 2> export.log
kept_count=$(grep -cxFf <(tail -n +2 before.csv) after.csv)
summary="the repeated command has exit status $exit_status, and ./out exports $kept_count of its 6 results"
((kept_count == 6)) && report_pass "$summary"
report_failure "$summary: $(cut -c 1-110 export.log)"
