# Checkpoint keeps step cut by own handler

Class: wrong answer. Found by: a trial (core and histories).
Test: `tests/cases/bugs/checkpoints/checkpoint_keeps_step_cut_by_own_handler.sh`.

## Symptom

A linked model's SIGTERM handler sets a flag that ends its solver's loop. The unit saves a checkpoint after each day, as
in docs/checkpoints.md, and reports a failure if the flag is set. Its worker gets one SIGTERM.

Expected: nothing that was computed after the handler is used, so every result has 4 days of 25 steps.

Observed: A linked model's SIGTERM handler cuts its solver loop short; the next mc_save_checkpoint is stored as the
final checkpoint, and the unit continues from it: status 0 with 80 of 100 steps, although the unit would have reported a
failure.

## Cause

d1245275: RequestDrain now also runs with a program handler, which makes a checkpoint due at once;
CheckpointSession::SaveCheckpoint (checkpoint_session.cc) lacks HasProgramHandledTermination() in is_disturbed.

## Fix

No checkpoint is stored after the program's handler has run, as no result is. The status has a warning.

## Cost

Such a unit continues from its last periodic checkpoint. A program that saves only when its handler asks must use
mc_is_checkpoint_due instead.
