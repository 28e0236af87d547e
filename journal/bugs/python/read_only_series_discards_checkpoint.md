# Read only series discards checkpoint

Class: lost data. Found by: a trial (clients).
Test: `tests/cases/bugs/python/read_only_series_discards_checkpoint.sh`.

## Symptom

A checkpoint has a lambda that only reads a global pandas Series by date. The worker is killed once, on day 19 of 20.

Expected: the unit continues from a checkpoint.

Observed: A checkpoint's lambda only READS a global pandas Series by date (also LinearNDInterpolator, cached_property, a
memo dict). After one kill the unit begins on day 0; only the site's log says so, and calls the variable changed. If
each worker lives for 15 of the 20 steps, the unit neither ends nor fails (21 deaths in 49 s).

## Cause

62fc3e07: _checkpoints.py unpickle_checkpoint compares pickle digests, which a read changes through lazy caches.

## Fix

A checkpoint's digests omit cached properties and the lazy attributes of pandas, SciPy's triangulation and xarray
(`_function/lazy_attributes.py`). Any other cache still counts: python/memo_dictionary_discards_checkpoint.

## Cost

The variables are hashed twice for each checkpoint. A unit's assignment to a cached property of a global object is not
noticed.
