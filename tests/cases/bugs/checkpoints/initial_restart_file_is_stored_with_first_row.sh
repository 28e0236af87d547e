#!/bin/bash
# The model of initial_restart_file_stops_checkpoints: a restart file on day 0, and after each day of 2.5 s a row, and 0.6 s
# later the restart file. The set of day 0's restart file and day 1's row is stored, and the complete set of day 1 is held
# back. So a kill at any time of day 2 repeats the row of day 1, with status 0.
# Expected: the saved volume is that of an undisturbed run.
# CONTROL=1 writes no restart file on day 0.
# shellcheck disable=SC2016 # An awk condition.
source "$(dirname "$0")/../../lib/two_restart_files.sh"

cat > model.sh <<SCRIPT
write_restart() { echo day \$day > day.tmp; mv day.tmp day.rst; }
if [ -e day.rst ]; then read word day < day.rst; else day=0; $(is_control || echo 'write_restart;') fi
while [ \$day -lt 3 ]; do
  day=\$((day + 1))
  echo \$day >> $PWD/progress.log
  until [ \$day != 2 ] || [ -e $barrier_path ]; do sleep 0.1; done
  sleep 2.5
  echo 10 >> flow.txt
  sleep 0.6
  write_restart
done
awk '{ volume += \$1 } END { printf volume }' flow.txt
SCRIPT
write_table 1
write_local_site 1 'checkpoint_interval = "300ms"'
start_job --config sites.toml --table table.csv --checkpoint day.rst --checkpoint flow.txt --checkpoint-commit day.rst -- sh model.sh '{x}'
wait_until $hang_timeout grep -qsx 2 progress.log || report_setup_error "the member has not reached day 2 within $hang_timeout s"
wait_until 8 has_checkpoint_with "day 1"
kill -KILL "$(list_pids out "process['role'] == 'worker'")" || report_setup_error "the worker does not run"
release_barrier
wait_for_job
report_job_outcome '$4 == 30' "have the flow of day 1 twice"
