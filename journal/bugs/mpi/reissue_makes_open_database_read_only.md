# Reissue makes open database read only

Class: crash. Found by: independent test of the clients.
Test: `tests/cases/bugs/mpi/reissue_makes_open_database_read_only.sh`.

## Symptom

An open SQLite database is read-only after the replay.

## Cause

SQLite had noted the inode number of the private copy.

## Fix

A copy reports the inode number of its original, which keeps it at the last event.

## Cost

None.
