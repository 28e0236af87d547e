# Time coordinate read in other unit

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/time_coordinate_read_in_other_unit.sh`.

## Symptom

Each row returns a Series whose times are the storm's start plus a travel time. For the first row they are whole
seconds, and for the second they are not.

Expected: Field.coordinates has the times that the function returned, or a refusal.

Observed: no error, but the first row's times are read as 1970-01-01T00:26:17, since its seconds count as microseconds.
With other values, microseconds count as seconds, which gives the year 50001627.

## Cause

annotate_coordinate in python/metacomm/_fields.py selects the time unit by each result's values, HaveSameStructure
ignores coordinates, and RunReader::DescribeField merges the attribute python_dtype of all result types into one, which
Field._convert_numbers applies to every unit.

## Fix

The reader lists the units by the dtype of their times, and `Field` converts each to the finest one. Times beside other
labels raise an error. This also corrects stored runs.

## Cost

Opening such a run scans its results once.
