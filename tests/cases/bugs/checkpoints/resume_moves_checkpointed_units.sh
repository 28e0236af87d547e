#!/bin/bash
# Two long units have 20 s of checkpointed work at site s1. The job is cancelled, and resumed with two more workers at
# s0. The workers of s1 start 6 s late, as after a wait in a batch queue.
# Expected: the units of s1 are continued from their checkpoints.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/api_checkpoints.sh"

compile_stepping_model
cat > start.sh <<'SCRIPT'
#!/bin/sh
if [ "$METACOMM_SITE" = s1 ] && [ -e late ]; then sleep 6; fi
exec "$@"
SCRIPT
chmod +x start.sh
start_job() {
  write_three_sites "$1" 2 2
  sed -i '1i checkpoint_interval = "500ms"' sites.toml
  metacomm run --quiet --config sites.toml --output out -- ./start.sh ./model 6 700 2> stderr &
  run_pid=$!
}
touch hold
start_job 2
wait_until $hang_timeout has_start_count 6 || report_setup_error "6 units did not start"
sleep 20
wait_until $hang_timeout has_checkpoint_count 6 || report_setup_error "some units have no checkpoint"
metacomm cancel out > /dev/null
wait $run_pid
has_checkpoint_count 6 || report_setup_error "the cancellation has removed a checkpoint"
rm hold
((${CONTROL:-0})) || touch late
start_job 4
wait_until $hang_timeout has_status out "status['state'] == 'complete'" || report_setup_error "the resumed job did not end"

restarted_count=$(count_saved_rows out '$3 == 0')
summary="$restarted_count of 6 units were computed again from step 0; attempts after the resume (unit, site, step):"
summary+=" $(tail -n +7 starts | cut -d ' ' -f 1-3 | paste -sd ,)"
((restarted_count == 0)) && report_pass "$summary"
report_failure "$summary"
