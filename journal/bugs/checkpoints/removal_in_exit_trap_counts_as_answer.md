# Removal in an EXIT trap counts as an answer

Class: wrong answer. Found by: a review.
Test: `tests/cases/bugs/checkpoints/removal_in_exit_trap_counts_as_answer.sh`.

## Symptom

A wrapper's EXIT trap removed a lock file that `--checkpoint` matched. Files of two days were stored, and the result was wrong.

## Cause

Any mutation of a checkpoint file counted as an answer to the signal.

## Fix

Only a call that writes a file counts: no removal, and no new directory.

## Cost

A model that only removes files, and then dies by the signal, gets a warning and no checkpoint of several files.
