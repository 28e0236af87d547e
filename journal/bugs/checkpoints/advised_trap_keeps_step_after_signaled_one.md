# Advised trap keeps step after signaled one

Class: wrong answer. Found by: a tester of the fixes (members).
Test: `tests/cases/bugs/checkpoints/advised_trap_keeps_step_after_signaled_one.sh`.

## Symptom

A yearly wrapper with `trap : USR1` runs the next year after the model's answer.

## Cause

The wrapper was itself still answering.

## Fix

A program that has answered, and is started again, is stopped before it changes a checkpoint's file. The manual's trap ends
the script.

## Cost

A script with such a trap can still run another program.
