#!/bin/bash
# A job with replicas has finished in ./out. The user copies it to ./variant, and runs another model there with
# --recompute. Later the original command is repeated on ./out, which nobody has touched.
# Expected: ./out keeps its results. The run on the copy may be refused, or get its own replicas.
# CONTROL=1 runs the other model in a new directory.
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
[ -n "${CONTROL:-}" ] || cp -a "$origin_home/out" "$origin_home/variant"
run_table variant 2 --recompute

run_table out 1
exit_status=$?
run_on_origin metacomm export out > after.csv 2> export.log
cmp -s before.csv after.csv && report_pass "the repeated command has exit status $exit_status, and ./out has its results"
report_failure "the repeated command has exit status $exit_status, and ./out exports $(grep -cxFf <(tail -n +2 before.csv) after.csv) of its 6 results: $(cut -c 1-110 export.log)"
