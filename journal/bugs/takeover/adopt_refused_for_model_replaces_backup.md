# Adopt refused for model replaces backup

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/takeover/adopt_refused_for_model_replaces_backup.sh`.

## Symptom

`--adopt` with another model was refused after it had replaced the backup's log.

## Cause

Only the tables were compared before the adoption.

## Fix

As in refused_adopt_leaves_backup_unreadable.md.

## Cost

None.
