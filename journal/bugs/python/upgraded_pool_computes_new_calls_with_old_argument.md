# Upgraded pool computes new calls with old argument

Class: wrong answer. Found by: a trial (rebuilds and Python fixes).
Test: `tests/cases/bugs/python/upgraded_pool_computes_new_calls_with_old_argument.sh`.

## Symptom

A Pool of release 0.3.0 is resumed with another parsed argument and `accept_changes=True`. New calls use the earlier argument.

## Cause

They ran the stored first function, which has its script's arguments.

## Fix

In such a directory, new calls bring the script's own function. Rows that are added to a `metacomm.map` of that release
with `accept_changes=True` still run the stored one.

## Cost

The function is logged once more for each script.
