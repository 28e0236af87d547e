# Store refuses field of nested dict

Class: other. Found by: a tester (clients).
Test: `tests/cases/bugs/stores/store_refuses_field_of_nested_dict.sh`.

## Symptom

With `store={"maps.depth": "site"}`, every row fails three times, because the result "lacks" that field.

## Cause

`AnnotateFields` ignored the store of an inner field, and then reported it as unused.

## Fix

The first result ends the run, and the refusal names `maps`. Storing all of `maps` instead would delete its other fields with
`temporary`.

## Cost

None.
