# Reissue reordered answers lose one

Class: wrong answer. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/reissue_reordered_answers_lose_one.sh`.

## Symptom

A worker runs two tasks at once, and answers whichever ends first; the order depends on timing, which the program
imitates. Its answers hold run times, so the table has result_tolerance = inf, as docs/mpi-reissue.md advises. It is
killed once.

Expected: one answer for each of the 6 tasks, or a nonzero exit status.

Observed: exit status 0. Rank 0 gets the answer of task 2 twice, and none for task 1.

## Cause

Replay::SuppressOutput (src/mpi/reissue/replay.cc) suppresses results by position, so the answer of task 1 stands in for
that of task 2. It notes the difference in has_diverged_, but OpenTask clears that at the next task, although an earlier
task is still unanswered.

## Fix

A repeated result that differs and cannot be compared stays on record while the worker holds an unanswered task, so its
next new result ends the job.

## Cost

With result_tolerance = inf and answers that vary, tasks of several messages need task_messages.
