# Missing duration fails unit

Class: other. Found by: a trial (clients).
Test: `tests/cases/bugs/python/missing_duration_fails_unit.sh`.

## Symptom

A function returns the time until the flood arrives. Without a flood, pandas gives NaT for that duration.

Expected: a timedelta64 field with 1 hour and NaT.

Observed: Plain use: a unit whose duration is pandas.NaT (min() of no values) fails, or makes all others fail if it is
saved first; likewise NaT among datetime.date.

## Cause

python/metacomm/_fields.py convert_time makes every NaT a datetime64[us], and HaveSameStructure rejects its units.

## Fix

A NaT without a resolution is stored as a time without units, which is valid in any field of times. Readers give it the
units and dtype of the other results. In a list, it takes the dtype of the other items.

## Cost

None.
