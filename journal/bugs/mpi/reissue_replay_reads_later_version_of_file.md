# Reissue replay reads later version of file

Class: wrong answer. Found by: reproduction of a known bug.
Test: `tests/cases/bugs/mpi/reissue_replay_reads_later_version_of_file.sh`.

## Symptom

Rank 0 rewrites an input for each task, and the replay reads the last version for all of them.

## Cause

A replay read files as they were at that time.

## Fix

The tracer keeps each version of up to 64 KiB that the worker opens. The read of a larger one that has changed ends the job.

## Cost

Every worker is traced from its start (journal/mpi-file-history.md). It keeps up to 16 MiB.
