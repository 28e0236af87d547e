#!/bin/bash
# A stopped table run is resumed in the background with an added --check, which `run` first applies to the saved
# results. Meanwhile the user gives `metacomm cancel`. Copying large shared inputs opens the same window.
# Expected: `run` ends with status 3 and starts no member, or `cancel` has another status than 0.
# CONTROL=1 cancels when the job has started.
source "$(dirname "$0")/../../lib/common.sh"

printf '%s\n' x 1 2 > table.csv
arguments=(--workers 2 --table table.csv -- sh -c 'sleep 0.3; echo {x}')
run_job $hang_timeout "${arguments[@]}"
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"

# The check waits for a lock, which stands for the time that many saved results take.
exec {lock_descriptor}> check.lock
flock $lock_descriptor
seq 3 60 >> table.csv
timeout -k 5 $hang_timeout metacomm run --quiet --output out --append \
  --check "echo >> $work_directory/check.log; flock -s $work_directory/check.lock true" "${arguments[@]}" \
  > stdout 2> stderr {lock_descriptor}>&- &
run_pid=$!
wait_until $hang_timeout test -s check.log || report_setup_error "the check has not started"
if [ -n "${CONTROL:-}" ]; then
  flock -u $lock_descriptor
  wait_for_saved_count out 4
fi
timeout $hang_timeout metacomm cancel out > cancel.log 2>&1 &
cancel_pid=$!
# A cancel that waits for the launcher is correct too.
wait_until 5 test -s cancel.log
flock -u $lock_descriptor
wait $cancel_pid
cancel_status=$?
wait $run_pid
run_status=$?
summary="cancel has status $cancel_status ($(cat cancel.log)); run has status $run_status, and $(count_saved_rows out) of 60 are saved"
((cancel_status == 0 && run_status == 0)) && report_failure "$summary"
report_pass "$summary"
