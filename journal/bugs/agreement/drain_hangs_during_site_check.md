# Drain hangs during site check

Class: crash or hang. Found by: a trial (operator tools).
Test: `tests/cases/bugs/agreement/drain_hangs_during_site_check.sh`.

## Symptom

Each member of a job with two sites archives a file. The user gives `cancel --drain` while the second site's first
member runs.

Expected: the job stops once the running members have finished.

Observed: cancel --drain never ends, and the job stays paused with its workers, if a site's result is held for its
agreement check (two sites, members with side effects): running_count 0, backlog_count 1. 0.3.0 stops in 1 s.

## Cause

cli/steering/control.cc IsDrained waits for backlog_count == 0, but a paused job sends no ContextTask, so a held batch
is never saved.

## Fix

`backlog_count` leaves out the results that the master holds for a check. They were never acknowledged, so the resume
checks them or computes them again.

## Cost

None.
