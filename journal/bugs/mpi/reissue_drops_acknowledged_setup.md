# Reissue drops acknowledged setup

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/mpi/reissue_drops_acknowledged_setup.sh`.

## Symptom

Under [mpi_reissue], the set-up message has the task's tag and is acknowledged. Tasks 4 and 5 are dry days, whose answer
is 0 for any set-up. The worker is killed once, in task 6.

Expected: the total 460, or a nonzero exit status.

Observed: status 0 and the total 100: the restarted worker has the default scale.

## Cause

mpi/reissue/worker_log.cc cuts the set-up from the replay as an answered task, and only the last tasks are repeated and
compared.

## Fix

If the last answer is all zeros, the replay also repeats and compares the last task of that gap with another answer,
which shows the lost set-up. This detects more, but not all: a set-up that changes none of the repeated answers is still
missed (reissue_drops_setup_of_later_tasks.md).

## Cost

One more repeated task after an answer of zeros.
