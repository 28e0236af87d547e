# Data array with text labels loses units

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/python/data_array_with_text_labels_loses_units.sh`.

## Symptom

A function of metacomm.map returns a DataArray of stages by gauge name, or by descending level, with attrs["units"]. The
units are dropped. So members in feet and in metres are saved and averaged together, without an error or a warning. With
ascending numbers as labels, the units are kept and the differing member fails.

## Cause

convert_labelled_values (python/metacomm/_labels.py) splits a DataArray of one dimension through to_series(), which drops its
attributes.

## Fix

Each element carries the `attrs` of its array (AttributedNumber), also that of a Series.

## Cost

None.
