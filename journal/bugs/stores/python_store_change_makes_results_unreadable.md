# Python store change makes results unreadable

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/python_store_change_makes_results_unreadable.sh`.

## Symptom

A call with another `store` and `accept_changes=True` saves rows that no reader opens, and `export` fails for the whole run.

## Cause

A Python job declares no result type, so nothing compared the stores of its fields.

## Fix

The first call of a `map` or `Pool` is refused if its `store` differs from that of a saved result, unless it has `recompute=True`.

## Cost

None.
