# Slurm long time limit runs nothing

Class: crash or hang. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/slurm_long_time_limit_runs_nothing.sh`.

## Symptom

The partition's time limit is 999 days, and the site asks for no --time, so that its job gets that limit. CONTROL=1
makes the limit 300 days.

Expected: the 20 members of 0.2 s are saved in one allocation.

Observed: the workers exit at once, because no member fits, and allocations are requested one after another. Only a
member that starts before squeue has answered is saved.

## Cause

Squeue prints "INVALID" for %L if more than 365 days remain, not only if the limit has passed. ParseTimeLeft in
src/launcher/slurm/slurm_commands.cc reads "INVALID" as 0 s.

## Fix

"INVALID" counts as no answer. A host whose limit has passed keeps the deadline of an earlier answer.

## Cost

None.
