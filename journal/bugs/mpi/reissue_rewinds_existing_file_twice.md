# Reissue rewinds existing file twice

Class: wrong answer. Found by: review of the fix of reissue_updates_existing_file_twice.md.
Test: `tests/cases/bugs/mpi/reissue_rewinds_existing_file_twice.sh`.

## Symptom

A worker's first task reads a restart file that existed before the job, rewinds it, and writes it again. The worker dies before it
answers. The storage is 12 instead of 11, with status 0.

## Cause

For a file without a copy from the replay, the check counted only a replacement: an open with `O_TRUNC`, or a rename. Writes in place
were exempt, since ranks share databases and netCDF files that way.

## Fix

An `ftruncate`, or a series of writes from the start of the file to its end, counts as a replacement too.
