# Recompute misses added dependency

Class: wrong answer. Found by: work on the code (Python client).
Test: `test_recompute_notices_a_dependency_that_is_only_added` in `tests/python/test_python_state.py`.

## Symptom

A script with `recompute=True` is repeated, and now changes its working directory. It gets the old results.

## Cause

The master compares only the components that both fingerprints have. A digest that was only added or removed began no
revision.

## Fix

The fingerprint has a digest of the names of the function's digests.

## Cost

None.
