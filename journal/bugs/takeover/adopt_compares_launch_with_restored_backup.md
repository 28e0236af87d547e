# Adopt compares launch with restored backup

Class: other promise. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/takeover/adopt_compares_launch_with_restored_backup.sh`.

## Symptom

`--adopt` was refused for differing from the backup that it was to replace.

## Cause

The launcher compared the launch with the directory's own log.

## Fix

If a replica shows that the directory is a backup, only the master compares the launch, with the adopted log.

## Cost

One ssh call to each replica, with `--adopt`. Manual replicas cannot be asked.
