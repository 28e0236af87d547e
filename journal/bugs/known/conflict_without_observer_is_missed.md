# Conflict without observer is missed

Class: wrong answer. Found by: developer, members.
Test: `tests/cases/bugs/known/conflict_without_observer_is_missed.sh`.

## Symptom

With observe = false, members write their parameter to one path, and the model reads it back.

Expected: every result is that of its own row, or the job has a nonzero status.

Observed: status 0, and nearly every result is another member's.

## Cause

Only the observer finds conflicts between units.

## Fix

A table's worker watches the directories that the command and its scripts name, with inotify. A file that a script
without a lock writes with `>` and names again is a conflict, once two workers see it written twice and then read, one
of them during three successive members.

This does not cover a file that only the model's binary writes or reads, members on different hosts, or C and Python
units. Running a member twice would show those too, but repeats its side effects
(observation/unobserved_members_with_database_run_twice).

## Cost

The results that were saved before the refusal stay in the log, so the message advises `--recompute`.
