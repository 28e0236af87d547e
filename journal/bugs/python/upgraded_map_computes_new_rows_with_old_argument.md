# Upgraded map computes new rows with old argument

Class: wrong answer. Found by: review of the fixes' remaining limits.
Test: `tests/cases/bugs/python/upgraded_map_computes_new_rows_with_old_argument.sh`.

## Symptom

A `metacomm.map` of release 0.3.0 is resumed with another parsed argument, more rows and `accept_changes=True`. The script is
refused, but the new rows are already saved with the earlier argument. Its next run returns them, with only the warning that
results come from an earlier revision.

## Cause

The rows run the stored function, which has its script's arguments. With `accept_changes=True`, `check_stored_arguments`
runs only after the job's end.

## Fix

Other arguments are always a difference in such a run, so the new revision stores the current function (python-upgrade.md).

## Cost

None.
