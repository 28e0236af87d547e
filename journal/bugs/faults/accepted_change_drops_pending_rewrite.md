# Accepted change drops pending rewrite

Class: lost data. Found by: a trial (replicas).
Test: `tests/cases/bugs/faults/accepted_change_drops_pending_rewrite.sh`.

## Symptom

A cancelled second execution has truncated a saved member's file. A resume with `--accept-changes` leaves it empty, and says nothing.

## Cause

The new revision must not write the files of an earlier result, so the master dropped the unit from the log.

## Fix

A [fence](../../fences.md) lets the second execution write only after the master has logged that it rejects the first result.

In release 0.4.0: The file cannot be restored without the earlier code. The log keeps the unit, and `run`, `export` and `verify` name it and the
`retry` that replaces its result and its files.

## Cost

None.
