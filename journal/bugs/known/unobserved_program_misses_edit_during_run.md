# Unobserved program misses edit during run

Class: wrong answer. Found by: tester, weakened tests.
Test: `tests/cases/bugs/known/unobserved_program_misses_edit_during_run.sh`.

## Symptom

With `observe = false`, a file that a C program's command names is edited during the run. One revision has results of both
versions, with status 0.

## Cause

Without the observer, nothing tells an edit from the program's own write to a named output. Only table workers presume that
named files are inputs.

## Fix

Open: without tracing, nothing shows which process has used a file. Watching the directories with inotify was tried
(a13ab319), and passed this case. It was undone, because its events name no process: a unit's own update looked like an
edit (observation/unobserved_program_with_locked_file_is_refused).

To avoid it: keep the observer on, or do not edit inputs during a run.

## Cost

None.
