# Pool resume with changing file accepts changed variable

Class: wrong answer. Found by: work on the code.
Test: `tests/cases/bugs/python/pool_resume_with_changing_file_accepts_changed_variable.sh`.

## Symptom

Suspected: a script rewrites a file between calls, and is resumed with another variable. The master ignores the difference in the
repeated unit, since the file could explain it.

## Cause

No wrong result occurred. The script repeats a saved unit in its own process while the file has that call's version, and refuses the resume.

## Fix

None was needed. The case keeps that behaviour.

## Cost

None.
