#!/bin/bash
# The output directory is on a file system that all login nodes share, and two of them have the replicas. The user runs
# a wrong model with --recompute, and then restores ./out from a backup. `metacomm export out` on a replica's host reads
# the replica in place of ./out, and gives the wrong model's numbers with status 0.
# Expected: the export has the results of the directory that it names, as on the master's host, or is refused.
# CONTROL=1 exports on a host without a replica.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
printf '%s\n' x 1 2 3 > table.csv
# run_table FACTOR [OPTION...]
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" "${@:2}" \
    --output "$work_directory/out" --table "$work_directory/table.csv" -- sh -c "printf %s \$(({x} * $1))"
}
export_host=127.0.0.2
[ -z "${CONTROL:-}" ] || export_host=127.0.0.4

run_table 1 || report_setup_error "the first run has exit status $?"
cp -a out backup
run_table 100 --recompute || report_setup_error "the second run has exit status $?"
mv out discarded
cp -a backup out

run_on_host $export_host metacomm export "$work_directory/out" > export.csv 2> export.log ||
  report_pass "the export is refused: $(head -n 1 export.log)"
values=$(tail -n +2 export.csv | cut -d, -f4 | xargs)
[ "$values" = "1 2 3" ] && report_pass "the export has the restored values"
report_failure "the export of the restored directory has the values [$values], expected [1 2 3]"
