# Removed child program is not found by shell

Class: crash or hang. Found by: a trial (staging and side effects).
Test: `tests/cases/bugs/revisions/removed_child_program_is_not_found_by_shell.sh`.

## Symptom

A Python unit starts its model through the shell, which searches PATH. The user removes the program, as `make clean`
does before a build that fails. The shell's stat is not redirected to the pinned copy, so it reports "not found".

Expected: every result comes from the old build (docs/revisions.md).

Observed: the job saves no further result.

## Cause

ReadsTargetStatus accepted only a file that exists, so the shell's `stat` did not get the copy.

## Fix

It accepts a missing file too, and a file whose status is read may be a program.

## Cost

None.
