# Signaled checkpoint dropped after status 138

Class: crash or hang. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/checkpoints/signaled_checkpoint_dropped_after_status_138.sh`.

## Symptom

On --checkpoint-signal USR1, a model writes and closes its two restart files, and exits with the conventional status 128
+ 10. The worker gets SIGTERM in three attempts.

Expected: each attempt continues from the files of the previous one.

Observed: only the first checkpoint is stored. All later attempts start from it, so the member never advances.

## Cause

MemberRunner::RunAttempt (table/member/member_runner.cc) takes any status from 128 for a kill, even after its own
signal, and CheckpointWatcher::MayBeMixed drops every set with a replaced file after a kill. Confirmed by the control,
whose model exits with status 0.

## Fix

After the worker has sent the checkpoint signal, an end by that signal or with 128 plus its number counts as an exit.

## Cost

None known; not measured.
