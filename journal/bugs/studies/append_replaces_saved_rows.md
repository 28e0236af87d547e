# Append replaces saved rows

Class: lost data. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/append_replaces_saved_rows.sh`.

## Symptom

A row that was appended to a group replaced the saved results of its other rows.

## Cause

Whether a row was provisional was derived from the current study, so an append made saved rows provisional again.

## Fix

The log records final results (../../final-results.md). A repetition of one must be equal. Otherwise the run stops, and names `--accept-changes`.

## Cost

Such an append needs a second command.
