# Declared float garbles duration

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/python/declared_float_garbles_duration.sh`.

## Symptom

A function of metacomm.map returns a duration or a date in a field that result_type declares as float. Every unit is saved,
but results["time_to_peak"] gives 4.8e18 microseconds for 2 hours. NaT, and a masked integer, become the number -9.2e18,
which summaries count. There is no error.

## Cause

apply_declaration (python/metacomm/_fields.py) widens an annotated int64 to double, but keeps python_dtype and the integer's
missing value; Field._convert_numbers then views the double's bits as a time.

## Fix

widen_integers converts the missing value with the type, and refuses a time. The message says to declare it as int.

## Cost

None.
