#!/bin/bash
# A model writes day.rst on day 0. After each day of 2.5 s it writes volume.rst, and 0.6 s later day.rst. It rains only on
# day 3. The worker is killed after day 2. The continued attempt writes an equal volume.rst, and is killed between
# the two files. The rain of day 3 must not count twice.
# Expected: the saved volume is that of an undisturbed run.
# CONTROL=1 also writes the day to volume.rst, so that it changes each day.
# shellcheck disable=SC2016 # An awk condition, and a variable of the model.
source "$(dirname "$0")/../../lib/two_restart_files.sh"

cat > model.sh <<SCRIPT
day=0 volume=0
if [ -e day.rst ]; then read word day < day.rst; else echo day 0 > day.rst; fi
[ ! -e volume.rst ] || read word volume rest < volume.rst
while [ \$day -lt 4 ]; do
  day=\$((day + 1))
  [ -e $barrier_path ] || sleep 2.5
  [ \$day != 3 ] || volume=\$((volume + 10))
  echo volume \$volume $(! is_control || echo '$day') > volume.rst
  [ \$day != 3 ] || echo > /proc/$$/cwd/rain
  until [ \$day != 3 ] || [ -e $barrier_path ]; do sleep 0.1; done
  sleep 0.6
  echo day \$day > day.rst
  echo \$day >> $PWD/progress.log
  until [ \$day != 2 ] || [ -e /proc/$$/cwd/killed ]; do sleep 0.1; done
done
printf \$volume
SCRIPT
# interrupt_after TEXT kills the worker once a checkpoint has TEXT, or else after 6 s.
interrupt_after() {
  wait_until 6 has_checkpoint_with "$1"
  kill -KILL "$(list_pids out "process['role'] == 'worker'")" || report_setup_error "the worker does not run"
}
write_table 1
write_local_site 1 'checkpoint_interval = "300ms"'
start_job --config sites.toml --table table.csv --checkpoint day.rst --checkpoint volume.rst --checkpoint-commit day.rst -- sh model.sh '{x}'
wait_until $hang_timeout grep -qsx 2 progress.log || report_setup_error "the member has not reached day 2 within $hang_timeout s"
interrupt_after "day 1"
touch killed
wait_until $hang_timeout test -e rain || report_setup_error "the member has not reached day 3 within $hang_timeout s"
interrupt_after "volume 10"
release_barrier
wait_for_job
report_job_outcome '$4 == 10' "have the rain of one day twice"
