# Reissue counted loop duplicates request

Class: other. Found by: a trial (clients (K59)).
Test: `MessageBeforeAFillerDoesNotDuplicateARequest` in `src/mpi/reissue/replay_test.cc`.

## Symptom

A worker counts its tasks, requests each, and takes its parameters with MPI_ANY_TAG. Its first restart sends rank 0 one
request twice, and its second is refused with "its answer differs".

## Cause

The next generation's parameters arrived between a request and the first filler. They closed the task, so that request
was not counted as surplus.

## Fix

Whether a request follows a task is decided when it is sent.

## Cost

None.
