# Host loss during check truncates file of saved unit

Class: lost data. Found by: a trial (core and histories).
Test: `tests/cases/bugs/agreement/host_loss_during_check_truncates_file_of_saved_unit.sh`.

## Symptom

Each member writes its report to a shared directory. Site b has another variable, so one of its finished units is
repeated for the check. The host that repeats it dies with the report half written, and stays down.

Expected: that unit runs a last time, so every saved unit has a complete report.

Observed: The host that repeats a held unit for the check of a site dies: the held result is saved, the unit never runs
a last time, and its output file stays half written; status 0.

## Cause

fe47556e: ContextRelay::HandleTask answers an exclusive task whose worker is gone like a failed execution, and
ContextChecker::FailAttempt then clears has_run_again, so the held batch is appended.

## Fix

The relay marks that answer as a loss, after which the held batch is discarded and the unit runs again. A peer's failed
execution may also have damaged the files. So the unit's own context then repeats it, and the held result is saved only
if that fails too.

## Cost

One more execution after a peer's failure, or four for a unit that refuses to replace its output.
