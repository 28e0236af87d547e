# Reissue ends job for read only fortran input

Class: crash. Found by: independent test of the clients.
Test: `tests/cases/bugs/mpi/reissue_ends_job_for_read_only_fortran_input.sh`.

## Symptom

A death ends the job if a Fortran worker has read a file on a read-only file system.

## Cause

libgfortran first tries `O_RDWR`, for which the overlay made a directory beside the file.

## Fix

A call that would fail for the real file is not redirected, and a copy goes to the data directory if it cannot lie beside its original.

## Cost

None.
