# Limit on copy ends original

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/limit_on_copy_ends_original.sh`.

## Symptom

While a job with replicas runs, the user copies its output directory, and gives `metacomm limit COPY 10` to export only
the first ten units from the copy.

Expected: the job in the original directory computes all 300 units. The command on the copy may be refused.

Observed: the original job ends at once as complete, with status 0, and exports 10 units. `retry COPY --units` discards
the original's saved results in the same way, also of a stopped job at its next run.

## Cause

SubmitCommand in launcher/supervisor/control.cc finds no master in the copy, and calls SendCommandsToReplicas, which
addresses the replicas by the run id that the copy shares with the original.

## Fix

Commands on a copy stay in its own queue, and `cancel` does not join the original's job.

## Cost

None.
