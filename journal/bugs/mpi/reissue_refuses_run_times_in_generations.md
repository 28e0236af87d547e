# Reissue refuses run times in generations

Class: other. Found by: a trial (plain use).
Test: `tests/cases/bugs/mpi/reissue_refuses_run_times_in_generations.sh`.

## Symptom

Answers hold a time, the configuration has `result_tolerance = inf`, and the task -1 ends each generation. A kill after the first
generation ends the job with "its answer differs".

## Cause

The unanswered -1 looks like a task that the worker still holds, so the fix of reissue_reordered_answers_lose_one took each
changed answer for that of another task.

## Fix

Such a worker first repeats the last task that it answered alone, which shows the values that vary. A later answer that differs
only in those is the same answer. Answers whose size varies, and a worker without an earlier task, are still refused.

## Cost

One more repeated task.
