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

The worker of a C or Fortran program watches its working directory, the subdirectories, and the directories of named
files, with inotify. A file that is older than the worker, and is read during three successive attempts, is reported as
an input. If an argument names it, any later change but growth ends the run. Programs with `handle_result` or
`plan_next_round` are left out, since their master may rewrite such files.

## Cost

One system call for each unit. A named file that every unit reads and a few rewrite is refused, unless the first rewrite
is among a worker's first three units.
