# Checkpoint keeps failed write

Class: wrong answer. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/checkpoints/checkpoint_keeps_failed_write.sh`.

## Symptom

At each of five steps, a member writes a flux of 10 to a work file outside its scratch directory, and adds what it reads
back to its total. That file system is full at step 3 of the first attempt; /dev/full stands for it. Like many models,
the member prints the error and goes on.

Expected: the total is 50, as it is without --checkpoint.

Observed: the total is 40, with status 0. The first attempt is discarded for "No space left on device", but its last
restart file is stored, and the second attempt only copies the wrong total from it.

## Cause

MemberRunner::RunAttempt (table/member/member_runner.cc) calls SaveFinalCheckpoint after any interruption, and keeps
earlier checkpoints too. is_attempt_intact does not know what FindInterruption has found in standard error. Confirmed by
the control, which has the same fault without --checkpoint.

## Fix

No checkpoint is saved once the member's standard error reports a full disk, and an attempt that has saved one removes
the unit's checkpoints at its end. So does an attempt that the observer discards for a changed input or a conflict.

## Cost

Such a member starts from the beginning.
