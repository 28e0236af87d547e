#!/bin/bash
# A model writes its restart file on day 0. After each day of 2.5 s it appends to its output, and then takes 0.6 s to
# write the restart file. --checkpoint names both. The worker is killed on day 6.
# Expected: the member continues after day 3 or later.
# CONTROL=1 writes no restart file on day 0.
source "$(dirname "$0")/../../lib/two_restart_files.sh"

cat > model.sh <<SCRIPT
write_restart() { { sleep 0.6; echo day \$day; } > day.tmp; mv day.tmp day.rst; }
if [ -e day.rst ]; then read word day < day.rst; else day=0; $(is_control || echo 'write_restart;') fi
echo \$day >> $PWD/starts.log
while [ \$day -lt 6 ]; do
  day=\$((day + 1))
  [ -e $barrier_path ] || sleep 2.5
  echo \$day >> $PWD/progress.log
  until [ \$day != 6 ] || [ -e $barrier_path ]; do sleep 0.1; done
  echo \$day >> flow.txt
  write_restart
done
cat flow.txt
SCRIPT
write_table 1
write_local_site 1 'checkpoint_interval = "300ms"'
start_job --config sites.toml --table table.csv --checkpoint day.rst --checkpoint flow.txt --checkpoint-commit day.rst -- sh model.sh '{x}'
wait_until $hang_timeout grep -qs 6 progress.log || report_setup_error "the member has not reached day 6 within $hang_timeout s"
kill_worker_after_checkpoint $hang_timeout "day 5"
release_barrier
wait_for_job
require_success "the run"
restart_day=$(tail -n 1 starts.log)
((restart_day >= 3)) && report_pass "the member has continued after day $restart_day"
report_failure "five days were complete, but the member has continued after day $restart_day"
