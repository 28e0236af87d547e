# Master restart runs checked unit twice at once

Class: wrong answer. Found by: a trial (revisions and the site check).
Test: `tests/cases/bugs/agreement/master_restart_runs_checked_unit_twice_at_once.sh`.

## Symptom

Each member writes its own report to a shared file system, so units have side effects. The master is killed once, while
the check of the second site repeats a unit there. CONTROL=1 does not kill the master.

Expected: no two executions of one unit overlap.

Observed: the master's site begins the unit while the second site is still running it.

## Cause

Only the old master knows the held unit and its running ContextTask. The site sends the batch again, and the new master
holds it and calls BeginPeerAttempt, without asking the site's ContextRelay for a running task.

## Fix

If the log shows that a held unit was being repeated, the new master asks each context's relay whether it still has a
task. It neither repeats nor releases a held unit until none has.

## Cost

After such a restart, the check waits for the running task, and up to 15 s for a site that is not connected.
