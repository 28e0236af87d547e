# Master restart during check fails finished unit

Class: lost data. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/agreement/master_restart_during_check_fails_finished_unit.sh`.

## Symptom

Each member creates its own output directory, and fails if that exists. The second site has another variable, so one
finished member is repeated for its check. The master is killed meanwhile.

Expected: all 60 members are saved, as in release 0.3.0.

Observed: A member that refuses to replace its output (mkdir) has finished and is repeated for a check; the master
restarts: its result is discarded, the last run fails, status 1 with 59 of 60 (5 of 5). Without the restart, and in an earlier build
and 0.3.0, all are saved.

## Cause

context_checker_attempts.cc, ProbeInheritedTasks calls ReleaseHeldUnit, which discards the executions (41c66a98);
FailAttempt's exemption does not apply.

## Fix

A new master of the same launch holds the batch again when its gateway repeats it, and checks the same unit. If the unit
refuses to replace its output, its result is saved, as without a restart.

The result is still discarded by a resume, or if the batch has not arrived when the relays have answered. Such a unit
then fails visibly: remove its output, and retry it.

## Cost

None.
