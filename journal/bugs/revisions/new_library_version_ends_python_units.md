# New library version ends python units

Class: other. Found by: a trial (rebuilds).
Test: `tests/cases/bugs/revisions/new_library_version_ends_python_units.sh`.

## Symptom

A build points `libmodel.so.1` to a new version while Python units run the model. The run ends with status 2, as in
release 0.3.0.

## Cause

`ChildCode::FindCopy` uses its record of a link only while the link is missing.

## Fix

[The snapshot](../../code_snapshot.md) has the code, its links and its names from before the change.

## Cost

Unknown.
