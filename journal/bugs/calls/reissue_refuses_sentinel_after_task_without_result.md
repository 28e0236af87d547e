# Reissue refuses sentinel after task without result

Class: other. Found by: tester, clients.
Test: `tests/cases/bugs/calls/reissue_refuses_sentinel_after_task_without_result.sh`.

## Symptom

A worker requests each task, some tasks have no result, and the task -1 ends each generation. The worker is killed once.

Expected: exit status 0 and correct results.

Observed: Workers request tasks, some tasks have no result, and -1 ends each generation: one kill gives a false refusal
('persistent'), with a table that preflight accepts.

## Cause

dfdc4ba9: WorkerLog::MayBeSentinel takes the first unanswered task for the sentinel.

## Fix

Open: a sentinel and a task without a result give the same messages. Keeping the first such value and its repetitions was
tried, and misses this form. Keeping them all would make a search with rare results log and repeat nearly all its tasks.
To avoid it: end a generation with a tag of its own, or with a barrier.

## Cost

Unknown.
