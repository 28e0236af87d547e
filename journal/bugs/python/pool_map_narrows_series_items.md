# Pool map narrows series items

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/pool_map_narrows_series_items.sh`.

## Symptom

A script passes an int32 column of a DataFrame, as from a NetCDF or Parquet file, to pool.map. The function squares its
item.

Expected: 10000000000 for the item 100000, as from `map` and ProcessPoolExecutor. Iteration over a Series gives built-in
numbers.

Observed: 1410065408, without an error or a warning in the script. The function gets numpy.int32, whose product wraps
around. A float32 Series likewise makes it compute in single precision.

## Cause

pack_column (python/metacomm/_columns.py) stores a Series with its own dtype, and expects the decoder to give built-in
numbers. make_decoder (_values.py) does so only for float64, int64, complex128 and bool.

## Fix

`Pool.map` iterates over a Series or Index whose dtype is narrower than the built-in number.

## Cost

A directory that an earlier release began keeps the narrow items, so that its calls match.
