# Reissue applies state file twice after lost answer

Class: wrong answer. Found by: independent test of the clients.
Test: `tests/cases/bugs/mpi/reissue_applies_state_file_twice_after_lost_answer.sh`.

## Symptom

A worker sends, rewrites its restart file, and dies while the answer is on the link. The day counts twice.

## Cause

The check for a repeated update ended at the first new output, although the dead process had run further.

## Fix

The own file is put back as it was at the last logged event. The check for other files lasts until the worker receives an input that the dead process cannot have had.

## Cost

Every worker is traced from its start (journal/mpi-file-history.md).
