# Toggled allow_failures repeats saved rows

Class: lost data. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/toggled_allow_failures_repeats_saved_rows.sh`.

## Symptom

A run without `allow_failures`, and one with it again, replaced the saved rows of a summary.

## Cause

A blocked member counted as absent, which discarded its partial at the master.

## Fix

The partial stays while a member that keeps its result blocks the summary.

## Cost

Until then, the interim summary lacks that partial.
