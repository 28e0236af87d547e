# A stopped append claims that no saved result has changed

Class: other. Found by: a tester after release 0.5.0.
Test: `tests/cases/bugs/studies/stopped_append_withdraws_saved_group.sh`.

## Symptom

`--append` ended with "The saved results are unchanged", but the group that the new row had entered had no result.

## Cause

The group has other inputs from the moment of the append. The message spoke of all results, and meant the rows that could not be restored.

## Fix

The message speaks only of those rows, and studies.md states what happens to the group.

## Cost

The outdated result of the group cannot be exported.
