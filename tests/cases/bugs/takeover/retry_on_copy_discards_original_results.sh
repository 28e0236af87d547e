#!/bin/bash
# A job with replicas has finished in ./out. The user copies it to a second workstation, which reaches the same
# cluster, and gives `metacomm retry` for four units of the copy. Later the original command is repeated on ./out.
# Expected: ./out keeps its results.
# CONTROL=1 makes the copy on the original's host.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
sed -i /master_host/d sites.toml
printf '%s\n' x 1 2 3 4 5 6 > table.csv
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out \
    --table "$work_directory/table.csv" -- sh -c 'sleep 0.3; date +{x}.%N | tr -d "\n"' ||
    report_setup_error "the run has exit status $?"
}
copy_host=127.0.0.4
[ -z "${CONTROL:-}" ] || copy_host=127.0.0.1

run_table
run_on_origin metacomm export out > before.csv || report_setup_error "the export failed"
cp -a "$origin_home/out" "disks/$copy_host/home/variant"
run_on_host $copy_host metacomm retry variant --units 0-3
run_table
kept_count=$(run_on_origin metacomm export out | grep -cxFf <(tail -n +2 before.csv))
((kept_count == 6)) && report_pass "./out has its 6 results"
report_failure "./out has $kept_count of its 6 results; the others were discarded and computed again"
