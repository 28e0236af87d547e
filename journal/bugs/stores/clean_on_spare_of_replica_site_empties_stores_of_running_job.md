# Clean on spare of replica site empties stores of running job

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/clean_on_spare_of_replica_site_empties_stores_of_running_job.sh`.

## Symptom

On the host of a replica site's spare, `clean` deletes the fields of the running job.

## Cause

The spare's directory has no supervisor, so its state is `interrupted`.

## Fix

`clean` is refused in every directory that has only a copy of the log.

## Cost

None.
