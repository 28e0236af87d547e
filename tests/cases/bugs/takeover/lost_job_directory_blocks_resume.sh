#!/bin/bash
# A cancelled job with an ssh site is restored from a backup that lacks job/, which has mode 0700 and holds the secret.
# The log and run_id.json are intact, and the user repeats the command.
# Expected: status 0, or a refusal that names job/ and a remedy.
# CONTROL=1 keeps job/.
source "$(dirname "$0")/../../lib/origin_host.sh"

compile_scaled_model
write_ssh_site
run_model() {
  run_on_origin timeout -k 5 $hang_timeout metacomm run --quiet --config "$work_directory/sites.toml" --output out \
    -- "$work_directory/model" 100 1 100
}
run_model 2> first.log &
wait_for_origin_status out "status['saved_count'] >= 20"
run_on_origin metacomm cancel out > /dev/null || report_setup_error "cancel has failed"
wait
[ -n "${CONTROL:-}" ] || rm -r "$origin_home/out/job"

run_model 2> resume.log
exit_status=$?
((exit_status == 0)) && report_pass "the job has resumed"
((exit_status == 2)) && grep -qE 'out/job|job directory' resume.log && report_pass "the refusal names the job directory"
report_failure "the resume has exit status $exit_status: $(tail -1 resume.log | sed "s|$work_directory/||")"
