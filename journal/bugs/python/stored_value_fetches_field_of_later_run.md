# Stored value fetches field of later run

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/python/stored_value_fetches_field_of_later_run.sh`.

## Symptom

A script or notebook keeps a Pool's result with a StoredValue, renames or removes the output directory, and opens a new Pool
with the same `output`. fetch() of the first result then returns the grid of the new run's unit with the same id, which had
another argument. There is no error.

## Cause

StoredValue (python/metacomm/stored_value.py) holds only a path and a unit id, not the run's id or the blob's checksum.

## Fix

A StoredValue keeps its blob's reference, and fetch() refuses a field with another digest.

## Cost

None.
