# Full temporary disk truncates result

Class: wrong answer. Found by: a tester (core).
Test: `tests/cases/bugs/python/full_temporary_disk_truncates_result.sh`.

## Symptom

A Python unit's temporary directory is full for 10 s, and the sum of its model's short output is saved.

## Cause

Only the scratch directory and TMPDIR of a table member were watched for failed writes.

## Fix

See ../faults/full_project_disk_truncates_result.md.

## Cost

None.
