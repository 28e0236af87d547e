# Renamed module fails child interpreter

Class: other. Found by: a trial (scripts).
Test: `tests/cases/bugs/revisions/renamed_module_fails_child_interpreter.sh`.

## Symptom

Python units start `python3 model.py`. The user renames a module that it imports. All remaining units fail with
`ModuleNotFoundError`.

## Cause

The child gets the old `model.py`, but Python looks for the module in the listing of the real directory.

## Fix

[The snapshot](../../code_snapshot.md) has the code, its links and its names from before the change.

## Cost

Unknown.
