# Dated frame with text column fails

Class: other. Found by: a trial (clients).
Test: `tests/cases/bugs/python/dated_frame_with_text_column_fails.sh`.

## Symptom

A function returns a DataFrame with a column of numbers, a column of text, and dates as its index.

Expected: a field for each column.

Observed: Plain use: a returned DataFrame with a text column fails every unit unless it has the default index ('dtype
object is not supported'); so does a column of datetime.date.

## Cause

python/metacomm/_fields.py: is_text_sequence accepts only an unlabelled Series, and annotate_array has no text.

## Fix

A Series or DataArray of texts is stored as an array of strings with its coordinates, and one of date objects as times.

## Cost

None.
