#!/bin/bash
# A model writes day.rst on day 0. Each day, it computes for 2.5 s, writes volume.rst, and takes 0.6 s for day.rst. Its worker
# is killed after day 4. The writes are those of checkpoint_mixes_files_after_long_pause.
# Expected: the member continues after day 2 or later.
# CONTROL=1 writes nothing on day 0.
source "$(dirname "$0")/../../lib/two_restart_files.sh"

cat > model.sh <<SCRIPT
day=0 volume=0
if [ -e volume.rst ]; then
  read word day < day.rst; volume=\$(cat volume.rst)
else
  $(is_control && echo : || echo 'echo day 0 > day.rst')
fi
echo \$day >> $PWD/starts.log
while [ \$day -lt 5 ]; do
  echo \$day >> $PWD/progress.log
  until [ \$day != 4 ] || [ -e $barrier_path ]; do sleep 0.1; done
  day=\$((day + 1)) volume=\$((volume + 10))
  [ -e $barrier_path ] || sleep 2.5
  echo \$volume > volume.rst
  sleep 0.6
  echo day \$day > day.rst
done
printf \$volume
SCRIPT
write_table 1
write_local_site 1 'checkpoint_interval = "300ms"'
start_job --config sites.toml --table table.csv --checkpoint day.rst --checkpoint volume.rst --checkpoint-commit day.rst -- sh model.sh '{x}'
wait_until $hang_timeout grep -qsx 4 progress.log || report_setup_error "the member has not reached its barrier within $hang_timeout s"
kill_worker_after_checkpoint $hang_timeout "day 4"
release_barrier
wait_for_job
require_success "the run"
restart_day=$(tail -n 1 starts.log)
((restart_day >= 2)) && report_pass "the member has continued after day $restart_day"
report_failure "four days were complete, but the member has continued after day $restart_day"
