# Pool export mixes time units

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/python/pool_export_mixes_time_units.sh`.

## Symptom

A Pool's function returns a pandas.Timedelta of 1 hour for one item, and a datetime.timedelta of 48 hours for another. The
futures are right. The export and metacomm.open have bare integers in one field, nanoseconds for the first and microseconds
for the second, so `--highest 1` selects the 1 hour. Arrays of datetime64[D] and [s] are mixed alike.

## Cause

a Pool keeps a time's unit only in the attribute python_schema, which RunResults::DefineLayouts does not compare.

## Fix

Results whose times count other units are results of another type (ListTimeUnits), which an export refuses.

## Cost

None.
