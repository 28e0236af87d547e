# Submit host takes intact fields for lost

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/submit_host_takes_intact_fields_for_lost.sh`.

## Symptom

On a batch site's submit host, `retry --lost-fields` discards intact results, except in the home directory.

## Cause

The store was served without ssh, so its relative path began at the working directory.

## Fix

That path begins at the home directory.

## Cost

None.
