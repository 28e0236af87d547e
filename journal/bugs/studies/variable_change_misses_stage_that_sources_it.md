# An accepted variable skips a stage that sources it

Class: wrong answer. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/variable_change_misses_stage_that_sources_it.sh`.

## Symptom

A stage that sourced `settings.env` kept its results, and its appended rows got the new value.

## Cause

The scan of a stage covered neither shared inputs nor scripts at absolute paths.

## Fix

`InputFileGuard::SelectStageVariables` also scans the files that each stage has read. If it cannot, the stage counts as changed.

## Cost

The master reads up to 256 MiB for each stage, once a variable has changed. Data files over 16 MiB are not scanned.
