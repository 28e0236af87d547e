#!/bin/bash
# A model writes its restart file, which has a timestamp, whenever it starts. After each day of 2.5 s it appends to its
# output, and 0.6 s later writes the restart file. --checkpoint names both. Each attempt is interrupted after two days.
# Expected: the third attempt begins later than the second, since the model writes "at least twice in each allocation".
# CONTROL=1 writes no timestamp.
# shellcheck disable=SC2016 # A command of the model.
source "$(dirname "$0")/../../lib/two_restart_files.sh"

cat > model.sh <<SCRIPT
write_restart() { echo day \$day $(is_control && echo 0 || echo '$(date +%s%N)') > day.tmp; mv day.tmp day.rst; }
day=0
[ ! -e day.rst ] || read word day timestamp < day.rst
last_day=\$((day + 2))
write_restart
echo \$day >> $PWD/starts.log
while [ \$day -lt 5 ]; do
  [ \$day != \$last_day ] || echo \$day >> $PWD/progress.log
  until [ \$day != \$last_day ] || [ -e $barrier_path ]; do sleep 0.1; done
  day=\$((day + 1))
  [ -e $barrier_path ] || sleep 2.5
  echo \$day >> flow.txt
  sleep 0.6
  write_restart
done
cat flow.txt
SCRIPT
has_reached_barrier() { [ -e progress.log ] && (($(wc -l < progress.log) >= $1)); }
# interrupt_attempt NUMBER kills the worker at that attempt's barrier, once a checkpoint has its day.
interrupt_attempt() {
  wait_until $hang_timeout has_reached_barrier "$1" || report_setup_error "attempt $1 has not reached its barrier within $hang_timeout s"
  kill_worker_after_checkpoint $hang_timeout "day $(tail -n 1 progress.log) "
}
write_table 1
write_local_site 1 'checkpoint_interval = "300ms"'
start_job --config sites.toml --table table.csv --checkpoint day.rst --checkpoint flow.txt --checkpoint-commit day.rst -- sh model.sh '{x}'
interrupt_attempt 1
interrupt_attempt 2
release_barrier
wait_for_job
require_success "the run"
(($(tail -n 1 starts.log) > $(sed -n 2p starts.log))) && report_pass "the attempts have begun after the days $(xargs < starts.log)"
report_failure "the second attempt has completed two days, but the attempts have begun after the days $(xargs < starts.log)"
