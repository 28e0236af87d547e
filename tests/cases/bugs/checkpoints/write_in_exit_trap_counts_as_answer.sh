#!/bin/bash
# A bash wrapper's EXIT trap writes a file that --checkpoint matches. --checkpoint-signal ends it between two writes.
# That counts as an answer, so files of two days are stored, and a wrong volume is saved with status 0.
# Promise: CP9 (a checkpoint of several files never mixes two states).
# Expected: the volume 3 of an undisturbed run.
# Cause: CommitGate sees the same calls as from a handler that writes a checkpoint and raises the signal again.
# CONTROL=1 omits the trap.
# It passed 1 of 60 runs.
# Expected failure: race
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.sh <<SCRIPT
$(is_control || echo "trap 'date >> log.rst' EXIT")
echo start >> $PWD/starts.log
[ -e day.rst ] || echo 0 | tee day.rst > volume.rst
for ((day = \$(< day.rst) + 1; day <= 3; ++day)); do
  echo \$((\$(< volume.rst) + 1)) > volume.rst
  [ \$day != 2 ] || until [ -e $barrier_path ]; do touch $barrier_path.waiting; sleep 0.1; done
  echo \$day > day.rst
done
printf %s \$(< volume.rst)
SCRIPT
write_table 1
start_job --workers 1 --table table.csv --checkpoint '*.rst' --checkpoint-signal USR1 -- bash "$PWD/model.sh"
wait_until $hang_timeout test -e barrier.waiting || report_setup_error "the model has not reached its barrier"
terminate_worker() { kill -TERM $(list_pids out "process['role'] == 'worker'") 2> /dev/null; }
wait_until $hang_timeout terminate_worker || report_setup_error "the worker does not run"
has_second_start() { (($(wc -l < starts.log) >= 2)); }
wait_until $hang_timeout has_second_start || report_setup_error "the member has not started again"
release_barrier
wait_for_job
report_job_outcome '$4 == 3' "are wrong: $(metacomm export out 2> /dev/null | tail -n 1)"
