# Script step after signal is left out of checkpoint

Class: wrong answer. Found by: a tester of the fixes (members).
Test: `tests/cases/bugs/checkpoints/script_step_after_signal_is_left_out_of_checkpoint.sh`.

## Symptom

A wrapper records the day after its model has answered the signal. It is stopped, and the new state is stored with the old
day.

## Cause

The files at the exit of the model counted as one state. No release had that.

## Fix

Several files are stored only if the command then ends without an attempt to change one. Otherwise the status asks for a
trap.

## Cost

None.
