# Reissue updates existing file twice

Class: wrong answer. Found by: independent trial of the logged replay.
Test: `tests/cases/bugs/mpi/reissue_updates_existing_file_twice.sh`.

## Symptom

A worker's first task updates a restart file that existed before the job, and the worker dies before it answers. The storage is 12
instead of 11, with status 0.

## Cause

The first process is not traced, and the replay has no copy of the file to compare (reissue_updates_state_file_twice.md).

## Fix

Open. Refusing every file that the repeated task reads and changes would refuse shared databases and netCDF files too. A fix needs
the first process to be traced.

To avoid it: leave the initial file unchanged, and write each step's state under a new name.

## Cost

None.
