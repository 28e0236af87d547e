#!/bin/bash
# The output directory of a finished job with replicas is lost. The first `run --adopt` fails because ssh to the
# replicas' hosts is down for a moment. The user repeats it when the hosts are back.
# Expected: the second command has status 0, and the saved results are back.
# CONTROL=1 leaves out the command that fails.
source "$(dirname "$0")/../../lib/origin_host.sh"

compile_scaled_model
write_ssh_site
run_model() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out "$@" \
    -- "$work_directory/model" 40 1 200
}
run_model || report_setup_error "the first run has exit status $?"
run_on_origin metacomm export out > before.csv || report_setup_error "the export failed"
rm -rf "$origin_home/out"
if [ -z "${CONTROL:-}" ]; then
  for host in 127.0.0.{2,3}; do kill_host $host; done
  run_model --adopt && report_setup_error "--adopt has succeeded without the replicas"
  for host in 127.0.0.{2,3}; do restore_host $host; done
fi

run_model --adopt 2> adopt.log
exit_status=$?
run_on_origin metacomm export out > after.csv
((exit_status == 0)) && cmp -s before.csv after.csv && report_pass "--adopt has restored the 40 results"
report_failure "--adopt has exit status $exit_status, and restores $(grep -c saved after.csv) of 40 results: $(tail -1 adopt.log)"
