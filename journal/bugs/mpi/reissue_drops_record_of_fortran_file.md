# Reissue drops record of fortran file

Class: lost data. Found by: independent test of the clients.
Test: `tests/cases/bugs/mpi/reissue_drops_record_of_fortran_file.sh`.

## Symptom

A Fortran worker's own file lacks one record after a death, with status 0.

## Cause

The file existed at the replay, so libgfortran flushed it at other points. The bytes that only the private copy had were dropped.

## Fix

The replay sees an own file as it was before the job, and an open own file gets the copy's contents at the last event.

## Cost

Every worker is traced from its start (journal/mpi-file-history.md).
