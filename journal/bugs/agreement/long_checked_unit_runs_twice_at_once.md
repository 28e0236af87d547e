# Long checked unit runs twice at once

Class: wrong answer. Found by: a trial (revisions and the site check).
Test: `tests/cases/bugs/agreement/long_checked_unit_runs_twice_at_once.sh`.

## Symptom

Each member writes its own report to a shared file system, so units have side effects. Members take 0.3 s, except that
the one which the check repeats takes 40 s at the master's site, as when a solver converges slowly. No fault occurs.
CONTROL=1 lets that execution take 10 s.

Expected: no two executions of one unit overlap.

Observed: after about 27 s the unit runs and is saved, while the check's execution goes on, and may overwrite its files.

## Cause

At the deadline in ContinueAttempt, EndAttempt sends a task with kEnded and discards the held batch at once.
WorkerAdmission::HandleMessage only forgets the task: nothing stops ExecuteContextTask, and the master awaits no answer.

## Fix

The master waits nine times longer for a held unit's task while the dispatcher has a worker for it. The dispatcher
answers a task that has none.

## Cost

Not measured.
