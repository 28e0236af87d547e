#!/bin/bash
# A job with replicas has finished in ~/out, and its configuration has master_host. The user copies the directory to
# ~/out of a second workstation, and there limits it to 2 units, retries those and repeats the command. A location is
# named by master_host in place of the actual host, so the copy is taken for the original and uses its replicas. The
# original's next run then replaces its own results with the copy's, with status 0.
# Expected: the original keeps its 3 results.
# CONTROL=1 removes master_host from the configuration.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
[ -z "${CONTROL:-}" ] || sed -i /master_host/d sites.toml
compile_scaled_model
run_model() {
  run_on_host "$1" timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out -- \
    "$work_directory/model" 3 1 1
}

run_model 127.0.0.1 || report_setup_error "the first run has exit status $?"
run_on_origin metacomm export out > before.csv || report_setup_error "the export failed"
cp -a "$origin_home/out" disks/127.0.0.4/home/out
run_on_host 127.0.0.4 metacomm limit out 2
run_on_host 127.0.0.4 metacomm retry out --units 0-1
run_model 127.0.0.4

run_model 127.0.0.1
exit_status=$?
run_on_origin metacomm export out > after.csv
kept_count=$(grep -cxFf <(tail -n +2 before.csv) after.csv)
summary="the repeated command has exit status $exit_status, and the original exports $kept_count of its 3 results"
((kept_count == 3)) && report_pass "$summary"
report_failure "$summary"
