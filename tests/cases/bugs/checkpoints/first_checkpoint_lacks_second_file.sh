#!/bin/bash
# A model's restart state has two files, both named by --checkpoint. It creates the second 9 s after the first, and its
# worker is killed in between, in the first cycle.
# Expected: the saved volume is that of an undisturbed run.
# CONTROL=1 kills the worker at the same point of the second cycle.
# shellcheck disable=SC2016 # An awk condition.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.sh <<SCRIPT
day=\$(cat day.rst || echo 0) volume=\$(cat volume.rst || echo 0)
while [ \$day -lt 3 ]; do
  day=\$((day + 1)) volume=\$((volume + 10))
  echo \$day > day.rst
  if [ \$day = $(is_control && echo 2 || echo 1) ]; then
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
wait_until $hang_timeout test -s progress.log || report_setup_error "the member has not written day.rst within $hang_timeout s"
sleep 9
kill -KILL "$(list_pids out "process['role'] == 'worker'")" || report_setup_error "the worker does not run"
release_barrier
wait_for_job
report_job_outcome '$4 == 30' "were continued from day.rst without volume.rst"
