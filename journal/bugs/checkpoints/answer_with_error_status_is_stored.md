# Answer with error status is stored

Class: wrong answer. Found by: a tester of the fixes (members).
Test: `tests/cases/bugs/checkpoints/answer_with_error_status_is_stored.sh`.

## Symptom

A model fails with status 1 between its two restart files, while it answers `--checkpoint-signal`. The mixed files are
stored.

## Cause

Any status below 128 counts as an answer, since some models answer with a status such as 85.

## Fix

Open. To avoid it: add `--checkpoint-commit`.

## Cost

None.
