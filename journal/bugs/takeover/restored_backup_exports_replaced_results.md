# Restored backup exports replaced results

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/restored_backup_exports_replaced_results.sh`.

## Symptom

On a replica's host that sees the output directory, export of a restored backup gives the replaced revision's numbers
with status 0.

## Cause

FindResultDirectory prefers any local holder of the run id with a higher commit point, also over an intact directory
with the latest marker.

## Fix

`ListLocalHolders` omits a replica whose latest launch the directory has never had (`LogLineage::IsBackupOf`).

## Cost

If a local replica has a later epoch than the directory, a command opens both logs.
