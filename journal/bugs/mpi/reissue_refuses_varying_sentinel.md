# Reissue refuses varying sentinel

Class: other. Found by: a trial (clients).
Test: `tests/cases/bugs/mpi/reissue_refuses_varying_sentinel.sh`.

## Symptom

A worker requests each task, and the task -N ends generation N. The worker is killed once.

Expected: exit status 0 and correct results.

Observed: Workers request tasks, and the sentinel's bytes vary (-generation): one kill gives the same false refusal;
preflight accepts the program.

## Cause

WorkerLog::MayBeSentinel needs equal checksums.

## Fix

A sentinel and a task without a result give the same messages, so the log may still omit a sentinel. A worker that then does not
follow its replay gets a complete one (see ../mpi/reissue_report_before_barrier_is_used.md). Release 0.3.0 refused this program too.

## Cost

That worker repeats all its tasks. Beyond 64 MiB of tasks, the job is still refused.
