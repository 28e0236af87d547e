# Write in an EXIT trap counts as an answer

Class: wrong answer. Found by: a review.
Test: `tests/cases/bugs/checkpoints/write_in_exit_trap_counts_as_answer.sh`.

## Symptom

A wrapper's EXIT trap wrote a file that `--checkpoint` matched. Files of two days were stored, and the result was wrong.

## Cause

The observer sees the same calls as from a handler that writes a checkpoint and raises the signal again.

## Fix

Open. Not tried: to require `--checkpoint-commit` of every model that dies by the signal.

## Cost

None.
