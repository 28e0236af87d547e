# Discarded units keep workers

Class: crash or hang. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/revisions/discarded_units_keep_workers.sh`.

## Symptom

A calibration has a round of one unit and a round of two. Unit 0 returns a bad value once, with which both later units
never converge, and they occupy both workers. The user retries unit 0, which discards the second round.

Expected: the discarded executions are ended, like copies that have lost, and the job completes.

Observed: they keep their workers. Unit 0 does not start within 40 s, although the job has no other unit.

## Cause

SiteDispatcher::HandleDescription (ensemble/site/site_dispatcher.cc) keeps the leases of running units across a
generation, and no directive names discarded units, so CheckWorker never stops them. Suspected from the code; in the
control, the discarded units end after 5 s.

## Fix

A worker whose running unit a new description has discarded returns it and restarts, as after a WorkerStop.

## Cost

One restart of each such worker.
