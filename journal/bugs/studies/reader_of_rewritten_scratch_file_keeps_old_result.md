# Reader of a rewritten file keeps its old result

Class: wrong answer. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/reader_of_rewritten_scratch_file_keeps_old_result.sh`.

## Symptom

A stage rewrote a file in a shared directory, and saved the same path. Its reader did not run again.

## Cause

A reader's hash covers only declared fields, and the job's own files are no inputs.

## Fix

A row runs again if a row that it reads, of a stage with side effects, has a later unit.

## Cost

The readers of such a stage also run again if its files are only reports.
