#!/bin/bash
# Each day, a model writes day.rst, computes for 2.5 s, writes volume.rst, and computes for 0.6 s. Its worker is killed
# between the two files of day 5. The writes are those of initial_file_alone_stops_checkpoints.
# Expected: the saved volume is that of an undisturbed run.
# CONTROL=1 kills the worker on day 2.
# shellcheck disable=SC2016 # An awk condition.
source "$(dirname "$0")/../../lib/two_restart_files.sh"

last_day=$(is_control && echo 2 || echo 5)
cat > model.sh <<SCRIPT
day=0 volume=0
[ ! -e volume.rst ] || { read word day < day.rst; volume=\$(cat volume.rst); }
while [ \$day -lt 5 ]; do
  day=\$((day + 1)) volume=\$((volume + 10))
  echo day \$day > day.rst
  echo \$day >> $PWD/progress.log
  until [ \$day != $last_day ] || [ -e $barrier_path ]; do sleep 0.1; done
  [ -e $barrier_path ] || sleep 2.5
  echo \$volume > volume.rst
  sleep 0.6
done
printf \$volume
SCRIPT
write_table 1
write_local_site 1 'checkpoint_interval = "300ms"'
start_job --config sites.toml --table table.csv --checkpoint day.rst --checkpoint volume.rst --checkpoint-commit volume.rst -- sh model.sh '{x}'
wait_until $hang_timeout grep -qsx "$last_day" progress.log || report_setup_error "the member has not reached its barrier within $hang_timeout s"
kill_worker_after_checkpoint 20 "day $last_day"
release_barrier
wait_for_job
report_job_outcome '$4 == 50' "were continued with the volume of the previous day"
