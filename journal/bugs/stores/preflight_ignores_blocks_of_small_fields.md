# Preflight ignores the blocks of small fields

Class: other promise. Found by: an independent tester, before any release had it.
Test: `tests/cases/bugs/stores/preflight_ignores_blocks_of_small_fields.sh`.

## Symptom

`preflight` projected 50 kB for a store of 4 MB, which the run then filled.

## Cause

Stores had begun to count blocks, and `preflight` still counted contents.

## Fix

Both projections use `GetDiskSize`.

## Cost

None.
