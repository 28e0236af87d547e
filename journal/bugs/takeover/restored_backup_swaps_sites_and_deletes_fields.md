# Restored backup swaps sites and deletes fields

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/takeover/restored_backup_swaps_sites_and_deletes_fields.sh`.

## Symptom

A restored backup gives two later sites each other's index. Their results name the wrong site, and their stores delete every
field.

## Cause

The indices came from the backup's `job.json`, and the log did not name the sites.

## Fix

The log has the sites' names. The launcher takes the indices from it and from the replicas' later job, and a master refuses other
indices before it deletes anything.

## Cost

None.
