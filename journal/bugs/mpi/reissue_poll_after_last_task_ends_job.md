# Reissue poll after last task ends job

Class: other. Found by: a trial (MPI and text outputs).
Test: `tests/cases/bugs/mpi/reissue_poll_after_last_task_ends_job.sh`.

## Symptom

A restarted worker probes for any message while it writes its last files. Without an archive, a correct job ends with
status 1 after 10 times `reissue_timeout`.

## Cause

A regression of ../mpi/reissue_wait_beyond_archive_hangs.md: each poll during rank 0's barrier counted as a wait for an
omitted task.

## Fix

Only a blocking call can end the job in that way, since a program may poll during other work.

## Cost

A worker that does poll for an omitted task hangs again without an archive (reissue_poll_beyond_archive_hangs.md).
