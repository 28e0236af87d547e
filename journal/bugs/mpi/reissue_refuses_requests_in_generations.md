# Reissue refuses requests in generations

Class: other. Found by: a trial (clients).
Test: `tests/cases/bugs/mpi/reissue_refuses_requests_in_generations.sh`.

## Symptom

A worker requests each task, and the task 0 ends each of 3 generations. It is killed once, in the last task.

Expected: exit status 0 and the total 45.

Observed: Workers request each task, and a sentinel task ends each generation. A kill in the third generation ends the
job with 'waits for a message that rank 0 will not send ... persistent', although nothing is persistent and all answers
are correct.

## Cause

src/mpi/reissue/worker_log.cc RecordConsumption/CutOpenTasks: the sentinel and the next generation's request are cut as
an answered task (the exception needs a non-task input after it), so the replay lacks an end of a generation.

## Fix

The log keeps a worker's first message that only a request for work follows, and each later one with the same value.

## Cost

A restart may repeat one more task that has no result. A sentinel whose value varies is still cut.
