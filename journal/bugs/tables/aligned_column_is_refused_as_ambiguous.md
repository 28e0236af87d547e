# Aligned column is refused as ambiguous

Class: other. Found by: a trial (staging and side effects).
Test: `tests/cases/bugs/tables/aligned_column_is_refused_as_ambiguous.sh`.

## Symptom

A model prints four right-aligned columns of 10 characters. No name and no value has a space. "Discharge" has 9
characters, and so have the volumes of the largest floods. Just those members fail: "has names and values with spaces".

Expected: exit status 0, and the discharges of all members, as in 0.3.0.

## Cause

CheckSpacedFields took every single space for a part of a field, also where a value fills its column.

## Fix

A row whose words all start or end at the offsets of the header's words is not ambiguous.

## Cost

None.
