# Killed member overlaps next attempt

Class: other. Found by: work on the code (from a failure of the control of `large_input_runs_unit_on_every_idle_worker`).
Test: `tests/cases/bugs/faults/killed_member_overlaps_next_attempt.sh`.

## Symptom

After a kill of its worker, a member with side effects runs to its end twice on the next worker. The saved value is right. That
happened in 6 of 24 runs at a load of about 100 on 32 cores.

## Cause

Not confirmed. The unit is re-issued within milliseconds, probably before the killed worker's processes have ended. The new
attempt then finds another execution's write, and is discarded.

## Fix

Before a member first truncates a file whose writer is a running execution of the same unit, the tracer waits up to 5 s
for that one to end. The script of large inputs counts starts again.

## Cost

An attempt loses 5 s if the other execution is alive, or has lost its tracer too.
