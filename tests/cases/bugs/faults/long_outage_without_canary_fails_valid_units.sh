#!/bin/bash
# Members are not observed, and are declared to have no side effects. A file server goes away after six of them, and
# returns once the job has ended or 40 s have passed.
# Expected: status 0, and every member is saved.
# CONTROL=1 keeps the observer on, so that a saved member serves as the canary.
source "$(dirname "$0")/../../lib/barrier.sh"

echo "[ \$1 -ne 7 ] || touch $barrier_path.outage
[ ! -e $barrier_path.outage ] || [ -e $barrier_path ] || exit 1; printf \$1" > model.sh
write_table 8
write_local_site 1 'order = "id"' "$(is_control || format_unobserved false)"
start_job --config sites.toml --table table.csv -- sh model.sh {x}
has_job_ended() { ! is_job_running $job_pid; }
wait_until 40 has_job_ended
release_barrier
wait_for_job
((exit_status == 0)) || report_failure "exit status $exit_status, and $(count_saved_rows out) of 8 valid members are saved"
report_job_outcome '$4 == $3' "are wrong"
