# Manual replicas replace restored backup

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/manual_replicas_replace_restored_backup.sh`.

## Symptom

At a manual site, the refused resume of a restored backup replaces its log with the replicas' later revision; export
then gives the wrong model's values.

## Cause

AskReplicasForOriginal skips manual sites, and the master itself has no revision check before it adopts a log.

## Fix

Each promise describes its log's latest launch, revision and table (`LogLineage`). The origin compares them with its own
before it adopts a log, in the master and in the commit of a run's end, and refuses if that would replace its revision
or leave it without the log's table. The launcher's guess from inodes and markers is deleted.
`restored_backup_resumes.sh` tests ordinary restorations, `--adopt` and `recover`.

## Cost

A backup from before a revision, or with another table than the replicas', needs `--adopt` or `recover`. A promise has
six more numbers.
