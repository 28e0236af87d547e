# Reissue replaces shared output file

Class: lost data. Found by: independent test of the clients.
Test: `tests/cases/bugs/mpi/reissue_replaces_shared_output_file.sh`.

## Symptom

All ranks write records at offsets of one file. After a death it has only the restarted rank's.

## Cause

The private copy of a truncated file was renamed over the real one.

## Fix

The rank opens the real file again. A file that anything else has changed keeps its inode and its bytes.

## Cost

Every worker is traced from its start (journal/mpi-file-history.md).
