#!/bin/bash
# slurmctld is restarted, and is down for 20 s, in which the last members end. The submit host stays up. With CONTROL=1,
# the controller is back before they end.
# Expected: soon after the controller is back, the allocation is released.
source "$(dirname "$0")/../../lib/clusters.sh"

has_controller() { scontrol ping 2> /dev/null | grep -q 'is UP'; }
has_two_started_members() { [ "$(cat trace 2> /dev/null | wc -l)" = 2 ]; }
has_exited() { ! kill -0 "$1" 2> /dev/null; }

start_slurm
write_slurm_sites
write_table 2
touch hold
metacomm run --quiet --config sites.toml --output out --table table.csv -- \
  sh -c 'echo >> "$0/trace"; while test -e "$0/hold"; do sleep 0.1; done; printf {x}' "$PWD" 2> stderr &
run_pid=$!
wait_until $hang_timeout has_two_started_members || report_setup_error "the members did not start: $(tail -n 1 stderr)"

controller_pid=$(cat slurm/slurmctld.pid)
kill -TERM "$controller_pid"
wait "$controller_pid"
[ -n "${CONTROL:-}" ] || rm hold
sleep 20
slurmctld -D -i >> slurm/slurmctld.log 2>&1 &
wait_until $hang_timeout has_controller || report_setup_error "slurmctld did not start again"
rm -f hold

wait_until $hang_timeout has_exited $run_pid || report_failure "the run has not ended $hang_timeout s after the controller's return"
wait $run_pid
exit_status=$?
has_expected_results 2 || report_setup_error "the run has exit status $exit_status: $(tail -n 1 stderr)"
wait_until $hang_timeout has_no_slurm_jobs && report_pass "no allocation remains"
report_failure "exit status $exit_status, messages [$(cat stderr)]; $hang_timeout s after the controller's return, squeue lists" \
  "[$(squeue -h -o 'job %i %T, %L left')] with the steps [$(squeue -h --steps -o %i)]"
