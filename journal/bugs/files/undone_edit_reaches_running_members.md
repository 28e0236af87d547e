# Undone edit reaches running members

Class: wrong answer. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/undone_edit_reaches_running_members.sh`.

## Symptom

The model reads its forcing file step by step, as a long model does. The user overwrites the file, and restores it
before any member has ended.

Expected: status 2, or the members are repeated and have the sum of the original file.

Observed: status 0 without a warning, and both members are saved with sums that include the edited values.

## Cause

FileRules::FinishInput sees that the file's stamp has changed under the same inode, but accepts the attempt because the
digest at its end equals that at its start.

## Fix

An attempt is repeated if an input's modification time has changed under the same inode, whatever its contents are at
the end. An edit that also restores the time is not told from `chmod` or `ln`.

## Cost

A `touch` of an input repeats the attempts that are reading it.
