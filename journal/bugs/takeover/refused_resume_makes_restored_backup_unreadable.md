# Refused resume makes restored backup unreadable

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/refused_resume_makes_restored_backup_unreadable.sh`.

## Symptom

A backup from before an --append is restored; its resume is refused (status 2), and from then on export fails, also
after recover.

## Cause

IsBackupOfEarlierRevision compares only revisions, so the master replaces the log with the replicas' before it checks
the table.

## Fix

Each promise describes its log's latest launch, revision and table (`LogLineage`). The origin compares them with its own
before it adopts a log, in the master and in the commit of a run's end, and refuses if that would replace its revision
or leave it without the log's table. The launcher's guess from inodes and markers is deleted.
`restored_backup_resumes.sh` tests ordinary restorations, `--adopt` and `recover`.

## Cost

A backup from before a revision, or with another table than the replicas', needs `--adopt` or `recover`. A promise has
six more numbers.
