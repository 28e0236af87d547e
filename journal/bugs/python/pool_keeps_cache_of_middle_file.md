# Pool keeps cache of middle file

Class: wrong answer. Found by: a trial (Python and MPI fixes).
Test: `tests/cases/bugs/python/pool_keeps_cache_of_middle_file.sh`.

## Symptom

A Pool's worker has cached 6,000 files, and the script rewrites file 3,000 between calls. The next calls return the
earlier value.

## Cause

Since 0d024d8b, a worker checked its first and latest 2,048 files, and the others only within 5% of its time.

## Fix

It checks all of them before its first unit of a new call. The subsets and the intervals between checks are deleted.

## Cost

One `stat` for each file and call (python/many_input_files_slow_pool).
