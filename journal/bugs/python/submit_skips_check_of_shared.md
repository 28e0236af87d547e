# Submit skips check of shared

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/submit_skips_check_of_shared.sh`.

## Symptom

A script changes a shared array of 80 MB in place before each Pool.submit.

Expected: the values of a serial loop, or a refusal.

Observed: no error, but all calls use the array as it was when the Pool was created.

## Cause

After each comparison of `shared`, Pool.submit in python/metacomm/pool.py makes none for 20 times its duration, and none
is made later, as when a result is delivered or the Pool closes.

## Fix

The throttle is deleted: each call compares `shared`.

## Cost

Each submission packs `shared` again, so its time grows with that size.
