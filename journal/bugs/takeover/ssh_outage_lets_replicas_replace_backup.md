# Ssh outage lets replicas replace backup

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/ssh_outage_lets_replicas_replace_backup.sh`.

## Symptom

If ssh fails for a moment at the resume of a restored backup, its log is replaced and export fails. So it is if a live
run's backup is restored into the same inode (seen once). A check in the master would also fix
manual_replicas_replace_restored_backup.

## Cause

With is_origin_unchecked, FindOtherOrigin compares only locations (7ea1aec5).

## Fix

Each promise describes its log's latest launch, revision and table (`LogLineage`). The origin compares them with its own
before it adopts a log, in the master and in the commit of a run's end, and refuses if that would replace its revision
or leave it without the log's table. The launcher's guess from inodes and markers is deleted.
`restored_backup_resumes.sh` tests ordinary restorations, `--adopt` and `recover`.

## Cost

A backup from before a revision, or with another table than the replicas', needs `--adopt` or `recover`. A promise has
six more numbers.
