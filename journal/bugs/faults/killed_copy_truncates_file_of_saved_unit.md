# Killed copy truncates file of saved unit

Class: lost data. Found by: work on the code (sites).
Test: `tests/cases/bugs/faults/killed_copy_truncates_file_of_saved_unit.sh`.

## Symptom

A member with side effects runs at two sites during a cut. The first result is saved, and then the other worker dies.
The member's file stays empty, with status 0.

## Cause

The lease ended when the unit was saved, so nothing repeated the interrupted execution.

## Fix

A [fence](../../fences.md) lets the second execution write only after the master has logged that it rejects the first result.

In release 0.4.0: `SiteDispatcher::EndSavedLeases` keeps the lease of a running unit with side effects until an execution has succeeded at
the site. The master waits for that while the site has workers.

Nothing repairs the file if that whole site is lost, until the job is resumed
(../faults/cancelled_second_execution_truncates_file.md). Nor does anything if the second
execution is interrupted shortly before the first result arrives, and has not started again.

## Cost

A saved unit runs again in this case.
