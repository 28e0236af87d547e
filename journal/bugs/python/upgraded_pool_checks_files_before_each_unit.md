# Upgraded pool checks files before each unit

Class: other. Found by: work on the code (clients).
Test: `tests/cases/bugs/python/upgraded_pool_checks_files_before_each_unit.sh`.

## Symptom

In a Pool that release 0.3.0 began, the time of a `map` whose items read their own files grows with the square of their
number.

## Cause

Its inputs had to keep their hashes, and so lacked the end of their call. A worker checked its files before every unit.

## Fix

The inputs have that field, and `select_hashed_input` removes it for the hash.

## Cost

None.
