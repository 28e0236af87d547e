# Reissue wait beyond archive hangs

Class: crash or hang. Found by: work on the code (MPI).
Test: `tests/cases/bugs/mpi/reissue_wait_beyond_archive_hangs.sh`.

## Symptom

As in reissue_counted_loop_hangs_after_death_in_first_generation.md, in a job with more than 64 MiB of tasks.

## Cause

The same.

## Fix

The job ends with an error after 10 times `reissue_timeout`.

## Cost

The program cannot survive that death.
