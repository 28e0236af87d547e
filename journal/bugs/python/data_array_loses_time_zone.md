# Data array loses time zone

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/data_array_loses_time_zone.sh`.

## Symptom

A shared input is a DataArray whose time coordinate has a time zone. The function sums the rain of one local day.

Expected: the value of a serial loop, or a refusal.

Observed: no error, but the worker's coordinate is in UTC without a zone, so the day begins six hours early. Columns,
and the items and results of a Pool, lose the zone too.

## Cause

split_xarray_value in python/metacomm/_adapters.py takes `.values` of the data and of each coordinate, which drops the
dtypes of pandas: time zones, categories and nullable integers.

## Fix

Data and coordinates with a dtype of pandas are packed as an Index. Quantities, and an index on a coordinate that is no
dimension, raise TypeError.

## Cost

A run of 0.3.0 with such an input is refused, since its workers had other values.
