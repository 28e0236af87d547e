# Checkpoint keeps terminated step

Class: wrong answer. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/checkpoints/checkpoint_keeps_terminated_step.sh`.

## Symptom

Each of a C unit's five steps adds what a child process prints, and does not check that child's status. During step 3,
the worker and its children get SIGTERM, as at the end of an allocation.

Expected: the total is 50, as it is when the unit saves no checkpoints.

Observed: the total is 40, with status 0. The state after the killed child is stored as the final checkpoint.

## Cause

CheckpointSession::SaveCheckpoint (ensemble/checkpoint/checkpoint_session.cc) ignores the observer's outside signal once
the worker has got SIGTERM, even if a child has died of it. Confirmed by the control, which has the same signals and no
call of mc_save_checkpoint.

## Fix

The tracer records when an outside signal has first ended a child. The API saves no state after that, and a table no
file that was written after it, unless the job has --checkpoint-signal.

## Cost

A unit whose helper gets the SIGTERM continues from its previous checkpoint instead of a final one.
