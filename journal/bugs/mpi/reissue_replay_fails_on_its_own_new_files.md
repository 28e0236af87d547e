# Reissue replay fails on its own new files

Class: crash. Found by: independent test of the clients.
Test: `tests/cases/bugs/mpi/reissue_replay_fails_on_its_own_new_files.sh`.

## Symptom

Every replay fails at the first `status='new'`.

## Cause

The replay saw the files of its own first process.

## Fix

An exclusive creation succeeds in the replay if it did at the same event before. One after the last event is taken back.

## Cost

Every worker is traced from its start (journal/mpi-file-history.md).
