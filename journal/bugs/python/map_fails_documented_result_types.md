# Map fails documented result types

Class: other. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/map_fails_documented_result_types.sh`.

## Symptom

Functions of metacomm.map return None, a list of texts, a list of dates, and a DataFrame with a text column.

Expected: each unit is saved.

Observed: each unit is computed max_attempts times and fails with TypeError. For None, the message is "a value of the
type NoneType is not supported".

## Cause

infer_field_schema in python/metacomm/_values.py has no form for None, and converts every list and column to a numeric
array.

## Fix

Lists and unlabelled columns of texts, and lists of dates, are fields. `None` in a dict or tuple is NaN. A result that
is only `None` still fails, and the manual says so.

## Cost

None.
