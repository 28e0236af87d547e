# Running unit mixes old and new child programs

Class: wrong answer. Found by: work on the code (review of pinned code).
Test: `tests/cases/bugs/revisions/running_unit_mixes_old_and_new_child_programs.sh`.

## Symptom

As in revisions/rebuild_during_first_attempt_mixes_programs, for the programs that a Python unit starts.

## Cause

`ChildCode` compared a new file only with those whose copies it had substituted.

## Fix

It compares it with every file that the worker's children have used. The attempt is repeated with the new build, which
the master refuses if a result has the old one.

## Cost

None.
