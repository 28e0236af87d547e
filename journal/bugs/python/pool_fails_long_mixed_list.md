# Pool fails long mixed list

Class: other. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/pool_fails_long_mixed_list.sh`.

## Symptom

A Pool's function returns a plain list of 150,000 flows, in which missing values are None.

Expected: an equal list.

Observed: the unit fails with "invalid type: its description exceeds 4194304 bytes". So does a list of 600,000 values of
max(0, flow), in which the zeros are ints.

## Cause

infer_list_schema in python/metacomm/_values.py puts each item's type, or its index, into the result's type.
Call.pack_result in _worker.py falls back to a pickle for TypeError, but not for this error.

## Fix

A Pool pickles a result whose type has a description of over 1 MiB.

## Cost

None.
