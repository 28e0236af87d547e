#!/bin/bash
# A model's restart state has two files. It writes the first, and reopens it to append a trailer. On day 3 its worker is
# killed between the two files.
# Expected: the saved volume is that of an undisturbed run.
# CONTROL=1 appends no trailer.
source "$(dirname "$0")/../../lib/two_restart_files.sh"

cat > model.sh <<SCRIPT
day=0 volume=0
[ ! -e day.rst ] || { read word day < day.rst; volume=\$(head -n 1 volume.rst); }
while [ \$day -lt 4 ]; do
  day=\$((day + 1)) volume=\$((volume + 10))
  echo day \$day > day.rst
  $(is_control || echo 'sleep 0.3; echo END >> day.rst')
  if [ \$day = 3 ]; then
    echo \$day >> $PWD/progress.log
    until [ -e $barrier_path ]; do sleep 0.1; done
  fi
  echo \$volume > volume.rst
  sleep 1
done
printf \$volume
SCRIPT
write_table 1
write_local_site 1 'checkpoint_interval = "300ms"'
start_job --config sites.toml --table table.csv --checkpoint day.rst --checkpoint volume.rst --checkpoint-commit volume.rst -- sh model.sh '{x}'
wait_until $hang_timeout test -s progress.log || report_setup_error "the member has not reached day 3 within $hang_timeout s"
kill_worker_after_checkpoint 20 "day 3"
release_barrier
wait_for_job
report_job_outcome "\$4 == 40" "were continued from day 3 with the volume of day 2"
