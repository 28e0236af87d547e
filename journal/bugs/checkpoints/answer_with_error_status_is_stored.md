# Answer with an error status is stored

Class: wrong answer. Found by: a tester.
Test: `tests/cases/bugs/checkpoints/answer_with_error_status_is_stored.sh`.

## Symptom

A model raised an exception between its two restart files. Files of two days were stored, and the result was wrong.

## Cause

Only another signal made an answer to `--checkpoint-signal` a failed one.

## Fix

Every status but 0 and 128 plus the signal's number fails the answer, also without the observer. The status of the run has a warning.

## Cost

A model that answers with several files and a status such as 75 gets no checkpoint, unless a `--checkpoint-commit` file commits it.
