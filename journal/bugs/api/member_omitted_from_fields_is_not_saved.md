# Member omitted from fields is not saved

Class: lost data. Found by: a tester (known bugs).
Test: `tests/cases/bugs/api/member_omitted_from_fields_is_not_saved.sh`.

## Symptom

A member that `MC_FIELDS` omits is silently not saved.

## Cause

Nothing compared the list with the struct.

## Fix

A `static_assert` fails if the aggregate takes one more initializer than the list has. `MC_SELECTED_FIELDS` omits members on
purpose.

## Cost

A struct with a constructor is not checked.
