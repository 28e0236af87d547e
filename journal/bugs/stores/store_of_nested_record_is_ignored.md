# Store of nested record is ignored

Class: other. Found by: a tester (clients).
Test: `tests/cases/bugs/stores/store_of_nested_record_is_ignored.sh`.

## Symptom

`mc_set_field_store` on an inner record succeeds, and its grids cross the link.

## Cause

Only the outermost record is split into stored fields.

## Fix

`mc_create_record_type` refuses a field whose type has a store, and names the field to store instead.

## Cost

None.
