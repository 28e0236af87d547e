#!/bin/bash
# A job with replicas has finished in ./out, and a copy on a second workstation has run another model with --recompute.
# The original command is repeated on ./out while ssh fails, and ssh works again once the master has started.
# Expected: ./out keeps its results, and a further repetition succeeds.
# CONTROL=1 has no ssh failure.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
sed -i /master_host/d sites.toml
printf '%s\n' x 1 2 3 4 5 6 > table.csv
# run_table HOST DIRECTORY FACTOR [OPTION...]
run_table() {
  run_on_host "$1" timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output "$2" "${@:4}" \
    --table "$work_directory/table.csv" -- sh -c "sleep 0.3; printf %s \$(({x} * $3))"
}

run_table 127.0.0.1 out 1 || report_setup_error "the first run has exit status $?"
run_on_origin metacomm export out > before.csv || report_setup_error "the export failed"
cp -a "$origin_home/out" disks/127.0.0.4/home/variant
run_table 127.0.0.4 variant 2 --recompute || report_setup_error "the run of the copy has exit status $?"

[ -n "${CONTROL:-}" ] || touch down-127.0.0.{2,3}
run_table 127.0.0.1 out 1 2> stderr &
[ -n "${CONTROL:-}" ] || wait_until $hang_timeout grep -q 'cannot reach the agent' stderr || report_setup_error "$(cat stderr)"
rm -f down-*
wait $!
run_table 127.0.0.1 out 1
exit_status=$?
kept_count=$(run_on_origin metacomm export out | grep -cxFf <(tail -n +2 before.csv))
summary="exit status $exit_status, and ./out has $kept_count of its 6 results, after: $(tail -n 1 stderr)"
((exit_status == 0 && kept_count == 6)) && report_pass "$summary"
report_failure "$summary"
