# Rewritten checkpoint never fails

Class: crash or hang. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/checkpoints/rewritten_checkpoint_never_fails.sh`.

## Symptom

A member writes its restart file at every fifth step, including the step at which it has restarted. At step 7 its solver
exceeds a processor time limit and gets SIGKILL, in every attempt.

Expected: the member fails after about 12 kills at the same step, and the job ends with status 1.

Observed: every attempt starts at step 5 and is killed at step 7, without an end. The status stays `running`.

## Cause

CheckpointWatcher::SaveChangedFiles (table/member/checkpoint_watcher.cc) compares file versions, not contents, so it
stores the same bytes again. CheckpointSession::SaveCheckpoint gives them a larger `progress`, which is compute time,
and AttemptRecord::Merge (ensemble/protocol/messages.cc) then resets loss_count. Confirmed by the control, whose model
does not write the file at the step at which it has restarted.

## Fix

A checkpoint with the loaded one's contents, ignoring file times, has its progress, so it resets no count. Not covered:
a restart file with a time stamp inside, which cannot be told from an advancing one.

## Cost

One checksum of the loaded checkpoint and of the first saved ones.
