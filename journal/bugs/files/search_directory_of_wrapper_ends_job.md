# Search directory of wrapper ends job

Class: other. Found by: a tester (known bugs).
Test: `tests/cases/bugs/files/search_directory_of_wrapper_ends_job.sh`.

## Symptom

A directory on a wrapper's `LD_LIBRARY_PATH` is created during the run, which ends with status 2.

## Cause

Only the worker's own search paths were exempt from the tested paths.

## Fix

When a process tests a new path, the observer reads the search paths in its environment.

## Cost

A read of `/proc/PID/environ` for each path that a worker has not seen tested.
