#!/bin/bash
# A table has run at the sites a and b. The user retries most units, and resumes without site b. The master then pauses.
# Expected: site a starts at least 50 of the remaining units during the pause.
# CONTROL=1 keeps site b, without workers.
source "$(dirname "$0")/../../lib/common.sh"
source "$library_directory/held_units.sh"

# write_sites NAME WORKER_COUNT...
write_sites() {
  echo 'reissue_timeout = "1000s"' > sites.toml  # The paused master must not be restarted.
  echo 'order = "id"' >> sites.toml  # The held members must not start early.
  printf '[[site]]\nname = "%s"\nworkers = %d\n' home 0 "$@" >> sites.toml
}
{ echo x; seq 200; } > table.csv
resume_table() {
  resume_job $hang_timeout --config sites.toml --table table.csv -- \
    sh -c "echo {x} >> $work_directory/starts; sleep 0.15; $(format_hold_loop '{x} -gt 80'); printf {x}"
}
write_sites a 2 b 6
resume_table
((exit_status == 0)) || report_setup_error "the first run has exit status $exit_status"
metacomm retry out --units 0-197 || report_setup_error "retry failed"
if [ -n "${CONTROL:-}" ]; then write_sites a 2 b 0; else write_sites a 2; fi

hold_units
resume_table &
wait_until $hang_timeout has_status out "status['state'] == 'running' and 40 <= status['saved_count'] < 200" ||
  report_setup_error "the resume has not saved 40 units"
master_pid=$(list_pids out "process['role'] == 'master'")
kill -STOP "$master_pid" || report_setup_error "the job has no master"
initial_count=$(wc -l < starts)
release_units
has_enough_starts() { start_count=$(($(wc -l < starts) - initial_count)); ((start_count >= 50)); }
wait_until $hang_timeout has_enough_starts
kill -CONT "$master_pid"
summary="site a has started $start_count units without the master"
((start_count >= 50)) && report_pass "$summary"
report_failure "$summary"
