# Pool with many files accepts outdated site

Class: wrong answer. Found by: work on the code.
Test: `tests/cases/bugs/python/pool_with_many_files_accepts_outdated_site.sh`.

## Symptom

Each unit reads 20 files. The script rewrites one between calls, and another site keeps its outdated copy. 12 results came from that
copy, with status 0.

## Cause

A worker reported an unchanged file only once if its unit read more than 16. The master compares only the files that a batch reports.

## Fix

A worker reports each data file again in each call of a Pool.

## Cost

Each call's batches list all the data files that its units read.
