# Slow pool call loses later compiled setting

Class: wrong answer. Found by: work on the code (review of the journal).
Test: `tests/cases/bugs/python/slow_pool_call_loses_later_compiled_setting.sh`.

## Symptom

The script submits a compiled model to a Pool, sets a parameter through the model's setter, and submits it again. A unit
takes 6 s.

Expected: results for the parameter that was set, or a refusal.

## Cause

After a function's first call, a Pool repeats calls in the script only within 5% of its lifetime (K22).

## Fix

Each call compares the library's static data with a fresh import (python-unnamed-state.md).

## Cost

None.
