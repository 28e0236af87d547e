# Reissue drops acknowledged setup

Class: wrong answer. Found by: tester, known bugs.
Test: `tests/cases/bugs/known/reissue_drops_acknowledged_setup.sh`.

## Symptom

Under [mpi_reissue], the set-up message has the task's tag and is acknowledged. Tasks 4 and 5 are dry days, whose answer
is 0 for any set-up. The worker is killed once, in task 6.

Expected: the total 460, or a nonzero exit status.

Observed: status 0 and the total 100: the restarted worker has the default scale.

## Cause

mpi/reissue/worker_log.cc cuts the set-up from the replay as an answered task, and only the last tasks are repeated and
compared.

## Fix

Open.

## Cost

Unknown.
