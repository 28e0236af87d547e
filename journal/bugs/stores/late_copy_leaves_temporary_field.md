# Late copy leaves temporary field

Class: other promise. Found by: an independent tester.
Test: `tests/cases/bugs/stores/late_copy_leaves_temporary_field.sh`.

## Symptom

A late duplicate execution stores its temporary field after the final listing, and the file stays.

## Cause

Workers could still write while the stores were collected.

## Fix

Once every unit has its outcome, gateways start no write, and the master waits for those in progress.

## Cost

None.
