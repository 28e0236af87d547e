#!/bin/bash
# A model answers --checkpoint-signal USR1, and raises an exception after the first of its two restart files. It exits with status 1.
# The new volume.rst is stored with the old day.rst, and a volume with two days too many is saved with status 0.
# Promise: CP9 (a checkpoint of several files never mixes two states; a failed answer is none).
# Expected: the volume 3 of an undisturbed run.
# Cause: CommitGate::RecordExit takes only another signal for a failed answer, and no other nonzero status.
# CONTROL=1 raises no exception.
source "$(dirname "$0")/../../lib/barrier.sh"

cat > model.py <<PYTHON
import os, pathlib, signal, sys, time
signals = []
signal.signal(signal.SIGUSR1, lambda *_: signals.append(1))
day_path, volume_path = pathlib.Path("day.rst"), pathlib.Path("volume.rst")
volume = int(volume_path.read_text())
for day in range(int(day_path.read_text()) + 1, 4):
    volume += 1
    while day == 2 and not signals and not os.path.exists("$barrier_path"):
        open("$barrier_path.waiting", "a").close()
        time.sleep(0.1)
    if signals:
        volume_path.write_text(str(volume))
        if not ${CONTROL:-0}:
            raise MemoryError
        day_path.write_text(str(day))
        sys.exit()
print(volume, end="")
PYTHON
cat > model.sh <<SCRIPT
echo start >> $PWD/starts.log
[ -e day.rst ] || echo 0 | tee day.rst > volume.rst
exec $python $PWD/model.py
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
