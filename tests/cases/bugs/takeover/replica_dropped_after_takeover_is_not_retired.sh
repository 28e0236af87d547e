#!/bin/bash
# The master's host is lost, and a replica's host finishes the job. The user replaces a reachable replica host in the
# next launch, and later runs another model with --recompute. The replaced host still exports the discarded results.
# Expected: the current results, or an error, since ssh reached that host (docs/internals/ownership.md).
# CONTROL=1 resumes once before the host is replaced.
source "$(dirname "$0")/../../lib/origin_host.sh"

write_ssh_site
printf '%s\n' x 1 2 3 > table.csv
# run_table FACTOR [OPTION...]. The observer ignores paths below /proc.
run_table() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out "${@:2}" \
    --table "$work_directory/table.csv" -- \
    sh -c "while test {x} -gt 2 -a -e /proc/$$/cwd/hold; do sleep 0.1; done; printf %s \$(({x} * $1))"
}
# shellcheck disable=SC2317 # wait_until calls it.
has_job_exited() { [ -z "$(list_host_pids 127.0.0.2)$(list_host_pids 127.0.0.3)" ]; }

touch hold
run_table 1 2> run.log &
wait_for_origin_status out "status['saved_count'] >= 2 and status['takeover']['is_available']"
kill_host 127.0.0.1
rm hold
wait_until $hang_timeout has_job_exited || report_setup_error "the job has not ended on the replicas' hosts"
restore_host 127.0.0.1
[ -z "${CONTROL:-}" ] || run_table 1 || report_setup_error "the plain resume has exit status $?"
sed -i s/127.0.0.3/127.0.0.4/ sites.toml
run_table 1 || report_setup_error "the resume has exit status $?"
run_table 10 --recompute || report_setup_error "--recompute has exit status $?"

run_on_host 127.0.0.3 metacomm export "$work_directory/home/out" > export.csv 2> export.log ||
  report_pass "the export is refused"
values=$(tail -n +2 export.csv | cut -d, -f4 | xargs)
[ "$values" = "10 20 30" ] && report_pass "the export is current"
report_failure "exit status 0 and the discarded values [$values]"
