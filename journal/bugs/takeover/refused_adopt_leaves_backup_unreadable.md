# Refused adopt leaves backup unreadable

Class: lost data. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/takeover/refused_adopt_leaves_backup_unreadable.sh`.

## Symptom

A refused `--adopt` had replaced the backup's log.

## Cause

The log was adopted before its table was compared with the launch.

## Fix

`LogAdopter` compares the table and the program first.

## Cost

None.
