# Rebuild ends units that copy their model

Class: other. Found by: a trial (scripts).
Test: `tests/cases/bugs/revisions/rebuild_ends_units_that_copy_their_model.sh`.

## Symptom

Each Python unit copies the model's executable into its temporary directory. A rebuild ends the run with status 2.

## Cause

An executable that is only opened counts as data, which is not pinned. So does a script with an unknown extension.

## Fix

[The snapshot](../../code_snapshot.md) has the code, its links and its names from before the change.

## Cost

Unknown.
