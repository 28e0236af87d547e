#!/bin/bash
# A job at two sites has a takeover, and all its hosts then lose power. Site b, which had units, never returns. The
# user removes it from the configuration, adds a host, and resumes. Meanwhile a copy of the directory is steered.
# Expected: the job ends with status 0, every result is exact, and no saved result is replaced.
# CONTROL=1 keeps the configuration, and steers no copy.
source "$(dirname "$0")/../../lib/ssh_hosts.sh"

compile_held_model
program=("$work_directory/model" 1500 3 50)
export_results() { run_on_host "$1" metacomm export "$output_directory" --provenance --status saved 2> /dev/null; }
write_settings
add_ssh_site a 9000 127.0.0.{2..4}
add_ssh_site b 9200 127.0.0.{6,7}
start_run 127.0.0.1
wait_for_takeover_availability 127.0.0.1
wait_for_host_status 127.0.0.1 "status['sites'][1]['saved_count'] > 0"
kill_host 127.0.0.1
wait_for_host_status 127.0.0.3 "status['master_host'] != '127.0.0.1' and status['takeover']['is_available']"
export_results 127.0.0.3 > before.csv
grep -q ,b, before.csv || report_setup_error "site b has no result"
for host in "${all_hosts[@]}"; do touch "down-$host"; done
stop_processes
for host in 127.0.0.{1..5} ${CONTROL:+127.0.0.6 127.0.0.7}; do restore_host "$host"; done

if [ -z "${CONTROL:-}" ]; then
  write_settings
  add_ssh_site a 9000 127.0.0.5 127.0.0.{2..4}
fi
start_run 127.0.0.1
wait_for_takeover_availability 127.0.0.1
if [ -z "${CONTROL:-}" ]; then
  cp -a disks/127.0.0.1/home/{out,copy} 2> /dev/null
  run_on_host 127.0.0.1 metacomm limit "$work_directory/home/copy" 10
  run_on_host 127.0.0.1 metacomm retry "$work_directory/home/copy" --units 0-5
  run_on_host 127.0.0.1 metacomm pause "$work_directory/home/copy"
  run_on_host 127.0.0.1 metacomm cancel "$work_directory/home/copy"
fi > copy.log 2>&1
release_units
wait_for_exit $hang_timeout
export_results 127.0.0.1 > after.csv
replaced_count=$(grep -cvxFf after.csv before.csv)
correct_count=$(count_correct_values disks/127.0.0.1/home/out 3)
summary="exit status $exit_status, with $correct_count of 1500 exact results; $replaced_count were replaced"
[ "$exit_status $correct_count $replaced_count" = "0 1500 0" ] && report_pass "$summary"
report_failure "$summary: $(tail -n 2 127.0.0.1.log)"
