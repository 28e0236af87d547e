# Resume during check discards checkpoints

Class: lost data. Found by: a trial (core and histories).
Test: `tests/cases/bugs/checkpoints/resume_during_check_discards_checkpoints.sh`.

## Symptom

With no fault: units have side effects and checkpoints, and site away has a harmless variable. The user cancels the job
while site home repeats a unit for the check of site away, and resumes it with the same command.

Expected: the unit that site away was running continues from its checkpoint.

Observed: cancel and resume, with no change, while a peer repeats a unit with side effects: every checkpoint of the
checked site is ignored (0 of 3 continue; 0.3.0: 3 of 3).

## Cause

fe47556e: InvalidateHeldResults raises min_generation for the whole context when has_repeated_unit, although only the
held unit is in doubt; the verdict passes it to the CheckpointKey.

## Fix

The log names the repeated unit, and the next master discards only its executions. See
gateway_restart_during_check_skips_last_run.md.

## Cost

None.
