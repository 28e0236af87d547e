# Reissue repeats buffered appends

Class: wrong answer. Found by: independent test of the clients.
Test: `tests/cases/bugs/mpi/reissue_repeats_buffered_appends.sh`.

## Symptom

Lines that the dead process flushed after its last event are in the file twice.

## Cause

Appends were suppressed until the last event, whatever the file held.

## Fix

An own file is put back to its length at the last event. In a shared file, the lines that the dead process has written are dropped.

## Cost

Every worker is traced from its start (journal/mpi-file-history.md).
