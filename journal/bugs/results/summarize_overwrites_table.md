# Summarize overwrites table

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/results/summarize_overwrites_table.sh`.

## Symptom

The user names the run's table as the --output of `metacomm summarize`.

Expected: a refusal, as from `export`, which

Observed: summarize --output TABLE overwrites the run's table with status 0; export refuses that (minor).

## Cause

cli/results/summarize.cc lacks the check of RunExport.

## Fix

Both commands call `RunResults::CheckOutputPath`.

## Cost

None.
