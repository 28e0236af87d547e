#!/bin/bash
# While unit 0 runs, `metacomm limit 1` is given and undone. The unit stores checkpoints for 4 s more, and its worker is
# then killed.
# Expected: the next attempt continues unit 0.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/api_checkpoints.sh"

compile_stepping_model
printf 'checkpoint_interval = "200ms"\n[[site]]\nname = "lab"\nworkers = 3\n' > sites.toml
metacomm run --quiet --config sites.toml --output out -- ./model 2 100000 2> stderr &
wait_until $hang_timeout has_start_count 2 || report_setup_error "the units did not start"
sleep 2
wait_until $hang_timeout has_checkpoint_count 2 || report_setup_error "a unit has no checkpoint"
if ((!${CONTROL:-0})); then
  { metacomm limit out 1 && sleep 1 && metacomm limit out --undo; } > /dev/null || report_setup_error "limit has failed"
fi
sleep 4
[ "$(grep -c '^0 ' starts)" = 1 ] || report_setup_error "the attempt has ended by itself"
kill -KILL "$(awk '$1 == 0 { print $4 }' starts)"
has_second_attempt() { (($(grep -c '^0 ' starts) >= 2)); }
wait_until $hang_timeout has_second_attempt || report_setup_error "unit 0 did not run again"

first_step=$(grep '^0 ' starts | awk 'NR == 2 { print $3 }')
((first_step > 0)) && report_pass "unit 0 was continued at step $first_step"
report_failure "unit 0 started again from step 0 after at least 6 s of checkpoints"
