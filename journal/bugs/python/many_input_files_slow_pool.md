# Many input files slow pool

Class: other. Found by: a trial (Python and MPI fixes).
Test: `tests/cases/bugs/python/many_input_files_slow_pool.sh`.

## Symptom

After a Pool's worker has read 1,500 files, each later call takes it over 10 times the processor time, even one that
reads no file.

## Cause

It checks all those files before its first unit of each call.

## Fix

The observer checks the files without a stop for each, and the worker is replaced once the checks outweigh its work (python-process-version.md).

## Cost

None.
