# Pool keeps cache of netcdf from earlier stage

Class: wrong answer. Found by: a trial (users' scripts).
Test: `tests/cases/bugs/python/pool_keeps_cache_of_netcdf_from_earlier_stage.sh`, and `tests/python/test_python_caches.py`.

## Symptom

One call of a Pool rewrites a netCDF file or a database, which later calls read through a cache.
The script calls `cache_clear` in between, and workers still use the earlier data.

## Cause

`FinishInput` skipped a file that its writer had locked or appended to. A worker also stopped watching a file that any of
its units had read and then written.

## Fix

Such files are watched too, and only the function that has cached a file ends that by writing it. This covers any kind of
cache. `cache_clear` now reaches the workers as well (pool_keeps_cache_of_directory_listing).

## Cost

A worker imports the user's modules again after another function has changed such a file.
