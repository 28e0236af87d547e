# Healed cut truncates file of saved unit

Class: lost data. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/faults/healed_cut_truncates_file_of_saved_unit.sh`.

## Symptom

Each member writes its file to a directory that all sites share. A site is cut off, and finishes a member meanwhile. The
link returns after another site has started that member again. The first result is saved, and the second execution is
killed.

Expected: every saved member has a complete file.

Observed: A cut-off site finishes a member with side effects; another site starts it again; the link returns, the first
result is saved and the second execution is killed: the saved member's file on the shared file system is empty, status
0. Also seen in a random history.

## Cause

The units of an unreachable site must be copied despite side effects. Five rules then stopped one of the two executions
as redundant: `CheckWorker`, `StopCopiesIfStarving` and `PreemptCopy` of the dispatcher, the worker at the end of the
ensemble, and the supervisor at the end of the job.

## Fix

A [fence](../../fences.md) lets the second execution write only after the master has logged that it rejects the first result.

In release 0.4.0: With side effects, or while no observed site has saved a result, the dispatcher stops no copy, unless its unit is
withdrawn or has failed. A round ends only when no connected site runs one (`LeaseScheduler::HasRedundantWriter`).
`job_end_truncates_file_at_cut_off_site` and `killed_copy_truncates_file_of_saved_unit` have the other parts.

## Cost

After a cut, a round can end up to one execution later. A copy that hangs is ended like any unit with side effects: when
it uses no processor, or by `unit_timeout`. Until a copy has ended, a reader of the saved unit's file can find it
incomplete.
