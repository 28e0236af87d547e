# Private study and piped table are copied readable

Class: security. Found by: a tester of the fixes (members).
Test: `tests/cases/bugs/privacy/private_study_and_piped_table_are_copied_readable.sh`.

## Symptom

Another user reads a private study file, or a table from a pipe, in `table.bin`.

## Cause

Neither counted as a source.

## Fix

Both do. A pipe is private.

## Cost

None.
