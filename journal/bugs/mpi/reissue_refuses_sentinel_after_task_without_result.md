# Reissue refuses sentinel after task without result

Class: other. Found by: a trial (clients).
Test: `tests/cases/bugs/mpi/reissue_refuses_sentinel_after_task_without_result.sh`.

## Symptom

A worker requests each task, some tasks have no result, and the task -1 ends each generation. The worker is killed once.

Expected: exit status 0 and correct results.

Observed: Workers request tasks, some tasks have no result, and -1 ends each generation: one kill gives a false refusal
('persistent'), with a table that preflight accepts.

## Cause

dfdc4ba9: WorkerLog::MayBeSentinel takes the first unanswered task for the sentinel.

## Fix

A sentinel and a task without a result give the same messages, so the log may still omit a sentinel. A worker that then does not
follow its replay gets a complete one (see ../mpi/reissue_report_before_barrier_is_used.md). Release 0.3.0 refused this program too.

## Cost

That worker repeats all its tasks. Beyond 64 MiB of tasks, the job is still refused.
