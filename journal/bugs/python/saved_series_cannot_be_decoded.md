# Saved series cannot be decoded

Class: other. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/saved_series_cannot_be_decoded.sh`.

## Symptom

A Pool's function returns Series of times: in the fixed zone CST, in steps of DateOffset(months=1), and in working days
with a holiday.

Expected: equal Series.

Observed: each result is saved, but future.result() raises TypeError or ValueError from pandas, in every repetition of
the script. As inputs, such Series fail every unit. A fixed zone named CET silently gets summer time.

## Cause

split_pandas_value in python/metacomm/_adapters.py stores str(dtype) and freqstr, from which join_pandas_value cannot
always make the dtype and frequency again.

## Fix

A dtype or frequency whose name does not give it back raises TypeError, so a Pool pickles the value.

## Cost

None.
