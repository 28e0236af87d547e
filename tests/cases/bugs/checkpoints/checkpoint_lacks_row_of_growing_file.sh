#!/bin/bash
# In each cycle, a model writes its restart file, and 3 s later appends the day's flow to its series. --checkpoint names both.
# Its worker is killed between the two writes of day 3.
# Expected: the saved volume is that of an undisturbed run.
# CONTROL=1 kills the worker between those of day 2.
# shellcheck disable=SC2016 # An awk condition.
source "$(dirname "$0")/../../lib/two_restart_files.sh"

last_day=$(is_control && echo 2 || echo 3)
cat > model.sh <<SCRIPT
day=0
[ ! -e day.rst ] || read word day < day.rst
while [ \$day -lt 4 ]; do
  day=\$((day + 1))
  echo day \$day > day.rst
  if [ \$day = $last_day ]; then
    echo \$day >> $PWD/progress.log
    until [ -e $barrier_path ]; do sleep 0.1; done
  fi
  sleep 3
  echo 10 >> flow.txt
  sleep 1
done
awk '{ volume += \$1 } END { printf volume }' flow.txt
SCRIPT
write_table 1
write_local_site 1 'checkpoint_interval = "300ms"'
start_job --config sites.toml --table table.csv --checkpoint day.rst --checkpoint flow.txt --checkpoint-commit flow.txt -- sh model.sh '{x}'
wait_until $hang_timeout test -s progress.log || report_setup_error "the member has not reached its barrier within $hang_timeout s"
kill_worker_after_checkpoint 20 "day $last_day"
release_barrier
wait_for_job
report_job_outcome '$4 == 40' "lack the flow of one day"
