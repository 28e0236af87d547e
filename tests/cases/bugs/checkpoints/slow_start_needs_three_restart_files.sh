#!/bin/bash
# A model reads its inputs for 1.5 s, and then writes day.rst each second. After every fourth day it also appends to
# flow.txt. --checkpoint names both. The first attempt is interrupted after day 4, and later ones after two days each.
# The slow start must not make those two versions count as one.
# Expected: the third attempt continues after day 6, since the model writes "at least twice in each allocation".
# CONTROL=1 leaves out the 1.5 s.
source "$(dirname "$0")/../../lib/two_restart_files.sh"

cat > model.sh <<SCRIPT
day=0
[ ! -e day.rst ] || read word day < day.rst
echo \$day >> $PWD/starts.log
last_day=\$((day == 0 ? 4 : day + 2))
$(is_control || echo 'sleep 1.5')
while [ \$day -lt 12 ]; do
  day=\$((day + 1))
  [ -e $barrier_path ] || sleep 1
  echo day \$day > day.rst
  [ \$((day % 4)) != 0 ] || { until [ -e $barrier_path.stored ]; do sleep 0.05; done; echo flow \$day >> flow.txt; }
  echo \$day >> $PWD/progress.log
  until [ \$day != \$last_day ] || [ -e $barrier_path ]; do sleep 0.1; done
done
printf \$day
SCRIPT
# interrupt_after DAY TEXT kills the worker once a checkpoint has DAY and TEXT, or else 8 s after it has DAY.
interrupt_after() {
  wait_until $hang_timeout grep -qsx "$1" progress.log || report_setup_error "the member has not reached day $1 within $hang_timeout s"
  wait_until $hang_timeout has_checkpoint_with "day $1"
  kill_worker_after_checkpoint 8 "$2"
}
write_table 1
write_local_site 1 'checkpoint_interval = "300ms"'
start_job --config sites.toml --table table.csv --checkpoint day.rst --checkpoint flow.txt --checkpoint-commit day.rst -- sh model.sh '{x}'
# A commit that is not yet due is lost with the next write, so the append waits for the checkpoint of day 4.
wait_until $hang_timeout has_checkpoint_with "day 4" || report_setup_error "no checkpoint has day 4"
touch barrier.stored
interrupt_after 4 "flow 4"
interrupt_after 6 "day 6"
release_barrier
wait_for_job
require_success "the run"
[ "$(sed -n 2p starts.log)" = 4 ] || report_setup_error "the attempts have begun after the days $(xargs < starts.log)"
[ "$(tail -n 1 starts.log)" = 6 ] && report_pass "the third attempt has continued after day 6"
report_failure "the second attempt has written days 5 and 6, but the attempts have begun after the days $(xargs < starts.log)"
