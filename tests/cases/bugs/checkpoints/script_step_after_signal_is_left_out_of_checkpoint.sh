#!/bin/bash
# The model answers --checkpoint-signal USR1 by writing state.rst. Its wrapper, which has no trap, then records the day reached in
# day.txt, as scripts do with the start date of a namelist. The wrapper is stopped before that step, and the new state.rst is stored
# with the old day.txt. The next attempt computes 4 days twice, and the volume is saved with status 0 and no warning.
# Release 0.5.0 saved the right volume.
# Promise: CP9 (a checkpoint of several files never mixes two states).
# Expected: the volume 10 of an undisturbed run.
# Cause: CheckpointWatcher::PollSignal ends a script that is held before a write to a file of the checkpoint, and
# SaveFinalCheckpoint stores the files anyway, although it cannot know whether that write belongs to the same state.
# CONTROL=1 gives the wrapper a trap.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.py <<PYTHON
import os, signal, time
signals = []
signal.signal(signal.SIGUSR1, lambda *_: signals.append(1))
day = int(open("day.txt").read())
volume = int(open("state.rst").read()) if os.path.exists("state.rst") else 0
while day < 10 and not signals:
    day, volume = day + 1, volume + 1
    while day == 4 and not signals and not os.path.exists("$barrier_path"):
        open("$barrier_path.waiting", "a").close()
        time.sleep(0.1)
with open("state.rst", "w") as file:
    file.write(str(volume))
print(day)
PYTHON
cat > model.sh <<SCRIPT
set -e
$(! is_control || echo 'trap : USR1')
echo start >> $PWD/starts.log
[ -e day.txt ] || echo 0 > day.txt
day=\$($python $PWD/model.py)
echo \$day > day.txt
printf %s \$(cat state.rst)
SCRIPT
write_table 1
start_job --workers 1 --table table.csv --checkpoint state.rst --checkpoint day.txt --checkpoint-signal USR1 -- sh "$PWD/model.sh"
wait_until $hang_timeout test -e barrier.waiting || report_setup_error "the model has not reached day 4"
terminate_worker() { kill -TERM $(list_pids out "process['role'] == 'worker'") 2> /dev/null; }
wait_until $hang_timeout terminate_worker || report_setup_error "the worker does not run"
has_second_start() { (($(wc -l < starts.log) >= 2)); }
wait_until $hang_timeout has_second_start || report_setup_error "the member has not started again"
release_barrier
wait_for_job
report_job_outcome '$4 == 10' "are wrong: $(metacomm export out 2> /dev/null | tail -n 1)"
