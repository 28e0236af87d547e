# Reissue poll beyond archive hangs

Class: crash or hang. Found by: work on the code (MPI).
Test: `tests/cases/bugs/mpi/reissue_poll_beyond_archive_hangs.sh`.

## Symptom

A restarted worker polls for a task that its replay omits, in a job with more than 64 MiB of tasks. The job hangs.

## Cause

As in ../mpi/reissue_polling_worker_with_acknowledged_sentinel_hangs.md, but no complete replay is possible.

## Fix

A replay now gives each call its logged outcome, without a size limit, and omits no task unless that is declared
([the rule](../../mpi-logged-replay.md)).

Before that: Open. Ending the job after 10 times `reissue_timeout` was tried, and ended a correct job whose worker polls during other work
(reissue_poll_after_last_task_ends_job.md). Without a stop tag, both make the same calls. To avoid it: end the loop, and each
generation, with a tag of its own.

## Cost

None.
