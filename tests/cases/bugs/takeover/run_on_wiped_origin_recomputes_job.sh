#!/bin/bash
# The origin is lost with its disk during a run. A replica takes over and finishes the job. The user repeats the
# original command, with the same job directory, on the repaired host.
# Expected: the output directory gets the saved results, or the command is refused with status 2.
# CONTROL=1 adds --adopt.
source "$(dirname "$0")/../../lib/hosts.sh"

compile_held_model
write_site ssh 127.0.0.{2,3}
metacomm init --config sites.toml --job job > /dev/null || report_setup_error "metacomm init failed"
start_command() {
  run_on_host 127.0.0.1 metacomm run --quiet --job "$work_directory/job" --output "$output_directory" "$@" \
    -- "$work_directory/model" 100 1 200 > 127.0.0.1.log 2>&1 &
  command_pid=$!
}
start_command
finish_job_without_origin
rm -rf disks/127.0.0.1
restore_host 127.0.0.1
start_command $(! is_control || echo --adopt)
wait_for_exit $hang_timeout
[ $exit_status = 2 ] && report_pass "refused: $(tail -n 1 127.0.0.1.log)"
report_kept_results
