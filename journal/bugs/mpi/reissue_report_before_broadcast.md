# Reissue report before broadcast

Class: wrong answer. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/reissue_report_before_broadcast.sh`.

## Symptom

Three workers answer 60 tasks. The stop message has the task's tag. Each worker answers it with the sum that it has
accumulated, and leaves its loop. Rank 0 then broadcasts the total. One worker is killed once.

Expected: the total 1830, or a nonzero exit status. The same program without MPI_Bcast is refused.

Observed: exit status 0 and a smaller total, which lacks the tasks of the killed process.

## Cause

WorkerLog::RecordConsumption (src/mpi/reissue/worker_log.cc) calls AnswerTracker::EndAnswer for every input but a
barrier. After the broadcast, FindLastAnswer returns nothing, so CheckLastAnswers has nothing to check.

## Fix

The last answer is kept until the next task. The worker reports whether it may have asked for a task since: a collective
call, or a blocking receive of one other tag, is no such request. `preflight` skips collective inputs in the same way.
The refusal is still in MPI_Finalize, so rank 0 can print the wrong total before the job fails.

## Cost

None measured.
