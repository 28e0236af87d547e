#!/bin/bash
# A finished table run with two local replicas is repeated with another argument and --accept-changes. No unit has to
# run.
# Expected: after exit status 0, the export has the 4 saved results.
# CONTROL=1 uses no replicas.
source "$(dirname "$0")/../../lib/common.sh"

printf 'log_replicas = %d\n[[site]]\nname = "a"\nworkers = 2\n' "$([ -n "${CONTROL:-}" ] && echo 0 || echo 2)" > sites.toml
printf '%s\n' x 1 2 3 4 > table.csv
run_job $hang_timeout --config sites.toml --table table.csv -- echo '{x}' 0
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
for version in {1..8}; do
  resume_job $hang_timeout --config sites.toml --table table.csv --accept-changes -- echo '{x}' $version
  ((exit_status == 0)) || report_setup_error "the run of version $version has exit status $exit_status"
  metacomm export out > export.csv 2> export.log ||
    report_failure "run $version has exit status 0, and the export $?: $(cut -c 1-110 export.log); $(metacomm verify out | grep note)"
done
report_pass "the export works after each of 8 runs"
