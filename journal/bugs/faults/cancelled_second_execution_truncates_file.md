# Cancelled second execution truncates file

Class: lost data. Found by: work on the code (sites).
Test: `tests/cases/bugs/faults/cancelled_second_execution_truncates_file.sh`.

## Symptom

A member with side effects runs at two sites during a cut. The first result is saved, and the user cancels the job while the
other execution rewrites the member's file. The resume has status 0, and the file stays empty.

## Cause

Only the site's dispatcher knew that the execution had to finish.

## Fix

A [fence](../../fences.md) lets the second execution write only after the master has logged that it rejects the first result.

In release 0.4.0: The master logs each saved unit that another site still runs or must repeat, and logs the end of that. The next master leases
such a unit again, waits for its execution, and discards the result (`lease_scheduler_rewrites.cc`).

It cannot know of an execution that a site has begun during its cut (../faults/hang_at_cut_off_site_truncates_file.md).

## Cost

A resume runs that member once more, and needs a worker for it even if every unit is saved. So may a master that restarts while
the second execution ends. Site reports name these units, and a saved unit may have an attempts record in the log.
