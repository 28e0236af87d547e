#!/bin/bash
# A job with replicas finishes. The user repeats `run`, which has nothing to do and ends at once. Later the output
# directory is lost, and the user restores it with `run --adopt`.
# Expected: status 0, and the saved results of both intact replicas are back.
# CONTROL=1 does not repeat `run` before the loss.
source "$(dirname "$0")/../../lib/origin_host.sh"

compile_scaled_model
write_ssh_site
run_model() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out "$@" \
    -- "$work_directory/model" 40 1 200
}
count_master_commands() { find disks/127.0.0.[23] -name master_command | wc -l; }
run_model || report_setup_error "the first run has exit status $?"
run_on_origin metacomm export out > before.csv || report_setup_error "the export failed"
if [ -z "${CONTROL:-}" ]; then
  for ((repetition_count = 1; repetition_count <= 5; ++repetition_count)); do
    run_model || report_setup_error "the repeated run has exit status $?"
    (($(count_master_commands) > 0)) || break
  done
  echo "repetition_count: $repetition_count"
fi
rm -rf "$origin_home/out"

run_model --adopt 2> adopt.log
exit_status=$?
run_on_origin metacomm export out > after.csv
((exit_status == 0)) && cmp -s before.csv after.csv && report_pass "--adopt has restored the 40 results"
report_failure "--adopt has exit status $exit_status, and restores $(grep -c saved after.csv) of 40 results: $(tail -1 adopt.log)"
