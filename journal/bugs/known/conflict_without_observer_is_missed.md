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

Open: without tracing, nothing shows which process has used a file. Watching the directories with inotify was tried
(a13ab319), and passed this case. It was undone, because its events name no process: the second execution that had to
confirm a conflict repeated side effects (observation/unobserved_members_with_database_run_twice).

To avoid it: write such files in the scratch directory.

## Cost

None.
