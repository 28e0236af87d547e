# Reissue refuses varying sentinel

Class: other. Found by: tester, clients.
Test: `tests/cases/bugs/calls/reissue_refuses_varying_sentinel.sh`.

## Symptom

A worker requests each task, and the task -N ends generation N. The worker is killed once.

Expected: exit status 0 and correct results.

Observed: Workers request tasks, and the sentinel's bytes vary (-generation): one kill gives the same false refusal;
preflight accepts the program.

## Cause

WorkerLog::MayBeSentinel needs equal checksums.

## Fix

Open: a sentinel and a task without a result give the same messages. Keeping the first such value and its repetitions was
tried, and misses this form. Keeping them all would make a search with rare results log and repeat nearly all its tasks.
To avoid it: end a generation with a tag of its own, or with a barrier.

## Cost

Unknown.
