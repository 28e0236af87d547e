# Unobserved program misses edit during run

Class: wrong answer. Found by: a trial (weakened tests).
Test: `tests/cases/bugs/files/unobserved_program_misses_edit_during_run.sh`.

## Symptom

With `observe = false`, a file that a C program's command names is edited during the run. One revision has results of both
versions, with status 0.

## Cause

Without the observer, nothing tells an edit from the program's own write to a named output. Only table workers presume that
named files are inputs.

## Fix

[Observed or declared](../../observed_or_declared.md): the file is a declared input, which is compared after every attempt.

## Cost

None.
