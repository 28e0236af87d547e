# Checkpoint signal kills wrapper

Class: crash or hang. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/checkpoints/checkpoint_signal_kills_wrapper.sh`.

## Symptom

A bash wrapper with an EXIT trap starts a model that needs 0.3 s to write its restart file after SIGUSR1. The worker
gets SIGTERM in three attempts.

Expected: each attempt continues from the restart file of the previous one.

Observed: every attempt starts from step 0.

## Cause

CheckpointWatcher::SendSignal (table/member/checkpoint_watcher.cc) signals every descendant that has a handler. With an
EXIT trap, bash catches all terminating signals, runs the trap and dies. The reaper then kills the model at once.
Confirmed by the control, whose wrapper has no trap.

## Fix

If the checkpoint signal ends the command, the reaper waits for the descendants that handle it, and the watcher then
takes their files as after an exit.

## Cost

None known; not measured.
