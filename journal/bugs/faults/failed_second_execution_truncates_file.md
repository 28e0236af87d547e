# Failed second execution truncates file

Class: lost data.
Test: `tests/cases/bugs/faults/failed_second_execution_truncates_file.sh`.

## Symptom

After a cut, a member's second execution truncates its shared file and fails. The first result is saved, and the file stays empty.

## Cause

The master saved a result whose file another execution had already overwritten.

## Fix

A [fence](../../fences.md) lets the second execution write only after the master has logged that it rejects the first result.

## Cost

The member is computed again.
