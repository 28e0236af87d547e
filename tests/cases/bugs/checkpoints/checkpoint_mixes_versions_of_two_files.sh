#!/bin/bash
# A model's restart state has two files, and it closes the second 9 s after the first. Its worker is killed in between.
# Expected: the saved volume is that of an undisturbed run.
# CONTROL=1 writes both files after those 9 s.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.sh <<SCRIPT
day=0 volume=0
[ ! -e day.rst ] || { day=\$(cat day.rst); volume=\$(cat volume.rst); }
while [ \$day -lt 3 ]; do
  day=\$((day + 1)) volume=\$((volume + 10))
  $(is_control || echo 'echo $day > day.rst')
  if [ \$day = 2 ]; then
    echo \$day >> $PWD/progress.log
    until [ -e $barrier_path ]; do sleep 0.1; done
  fi
  $(is_control && echo 'echo $day > day.rst')
  echo \$volume > volume.rst
  sleep 1
done
printf \$volume
SCRIPT
write_table 1
write_local_site 1 'checkpoint_interval = "300ms"'
start_job --config sites.toml --table table.csv --checkpoint day.rst --checkpoint volume.rst --checkpoint-commit volume.rst -- sh model.sh {x}
wait_until $hang_timeout test -s progress.log || report_setup_error "the member has not reached day 2 within $hang_timeout s"
sleep 9
kill -KILL $(list_pids out "process['role'] == 'worker'") || report_setup_error "the worker does not run"
release_barrier
wait_for_job
report_job_outcome '$4 == 30' "were continued from day 2 with the volume of day 1"
