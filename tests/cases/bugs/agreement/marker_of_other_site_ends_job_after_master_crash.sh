#!/bin/bash
# Two sites share a file system. Members have side effects, and test the empty file `flood_seen` to decide whether to log an alert.
# A member of site home creates it while site away has a long member. Then the master is killed. Its successor takes the job's own
# marker for a change by the user, since the writer marks are per site directory, and ends the job. A cancel and resume does the same.
# Expected: status 0, and all 80 members are saved. A master's crash costs only time.
# CONTROL=1 does not kill the master.
source "$(dirname "$0")/../../lib/barrier.sh"

mkdir reports
cat > model.sh <<SCRIPT
cd $PWD || exit 1
wait_for_barrier() { until [ -e $barrier_path ]; do sleep 0.1; done; }
[ -e $barrier_path ] || sleep 0.5
if [ \$METACOMM_SITE = away ] && [ -e $barrier_path.block ]; then
  touch $barrier_path.blocked
  wait_for_barrier
elif [ -e $barrier_path.blocked ]; then
  [ -e flood_seen ] || touch flood_seen
  wait_for_barrier
  sleep 0.1
fi
[ ! -e flood_seen ] || echo "\$1 follows a flood" >> alerts.log
echo done > reports/\$1.txt
printf %s \$1
SCRIPT
write_table 80
write_ssh_site ""
start_job --config sites.toml --table table.csv -- sh model.sh '{x}'
wait_until $hang_timeout has_status out "all(site['saved_count'] > 2 for site in status['sites'])" || report_setup_error "a site has saved too few members"
touch barrier.block
wait_until $hang_timeout test -e flood_seen || report_setup_error "no member has created the marker"
if ! is_control; then
  master_pid=$(list_pids out "process['role'] == 'master'")
  kill_master out
  wait_until $hang_timeout has_status out "any(process['role'] == 'master' and process['pid'] != $master_pid for process in status['processes'])" ||
    report_setup_error "the master was not restarted"
fi
release_barrier
wait_for_job
saved_count=$(count_saved_rows out)
((exit_status == 0 && saved_count == 80)) && report_pass "all 80 members are saved"
report_failure "exit status $exit_status with $saved_count of 80 members saved: $(tail -n 1 stderr | cut -c 1-120)"
