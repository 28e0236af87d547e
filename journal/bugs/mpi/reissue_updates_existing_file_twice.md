# Reissue updates existing file twice

Class: wrong answer. Found by: independent trial of the logged replay.
Test: `tests/cases/bugs/mpi/reissue_updates_existing_file_twice.sh`.

## Symptom

A worker's first task updates a restart file that existed before the job, and the worker dies before it answers. The storage is 12
instead of 11, with status 0.

## Cause

The first process is not traced, and the replay has no copy of the file to compare (reissue_updates_state_file_twice.md).

## Fix

The check also covers a file without a copy, if its change time lies between the launch and the restart, and the repeated task reads it
and then replaces it. The job then ends with the file's name.

An update in place stays unchecked. Shared databases and netCDF files are read and written like that, and even a traced first process
would not tell whether its write can be repeated.

## Cost

After every replay, one task runs traced.
