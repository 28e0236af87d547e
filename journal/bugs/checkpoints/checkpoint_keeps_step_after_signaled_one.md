# Checkpoint keeps step after signaled one

Class: wrong answer. Found by: a tester (members).
Test: `tests/cases/bugs/checkpoints/checkpoint_keeps_step_after_signaled_one.sh`.

## Symptom

After the signaled model has exited, its wrapper runs the next year, whose restart file is stored.

## Cause

Every later version of the file was taken.

## Fix

The observer knows the processes that handle the signal. Once all have exited, it stops any thread that would change a
checkpoint's file, and the worker ends the command.

## Cost

A script that moves the model's file into place needs a trap for the signal; the status says so.
