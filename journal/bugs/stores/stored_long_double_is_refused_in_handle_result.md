# Stored long double is refused in handle result

Class: wrong answer. Found by: a tester (clients).
Test: `tests/cases/bugs/stores/stored_long_double_is_refused_in_handle_result.sh`.

## Symptom

`handle_result` gets a conversion error for each result of an ARM site that has a stored `long double` field.

## Cause

The field was filled with set bits, and that NaN's payload does not fit the master's format.

## Fix

Each float gets the NaN without a payload.

## Cost

None.
