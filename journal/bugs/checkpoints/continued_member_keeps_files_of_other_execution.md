# Continued member keeps files of other execution

Class: lost data. Found by: a tester (members).
Test: `tests/cases/bugs/checkpoints/continued_member_keeps_files_of_other_execution.sh`.

## Symptom

After a cut, a member continues from its checkpoint, and keeps a file that the other site's execution has truncated.

## Cause

A checkpoint did not record the fence's tokens.

## Fix

It has the index of its first token in each file system. The member starts again if another site has had a token since, which
is checked at the load and at the end of the attempt. Members with checkpoints keep their released tokens.

## Cost

An execution of the same site that has started from the beginning, and died before any checkpoint, is not noticed.
