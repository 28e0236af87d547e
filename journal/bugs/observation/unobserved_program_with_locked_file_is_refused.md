# Unobserved program with locked file is refused

Class: other. Found by: tester, member files.
Test: `tests/cases/bugs/observation/unobserved_program_with_locked_file_is_refused.sh`.

## Symptom

With observe = false, each unit of a C program compares its score with best.txt under flock, and updates the file if it
is better. The command names the file. The first better score is that of unit 10.

Expected: status 0, since "a named file that changes during the run is taken for an output".

Observed: observe = false, C units read a named best.txt under flock and sometimes update it: status 2, 'file best.txt
(modified)'. It passes with the observer.

## Cause

watched_inputs.cc TakeFiles: a named file stays an input although the units write it (a13ab319).

## Fix

Open.

## Cost

Unknown.
