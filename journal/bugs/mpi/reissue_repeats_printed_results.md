# Reissue repeats printed results

Class: wrong answer. Found by: independent test of the clients.
Test: `tests/cases/bugs/mpi/reissue_repeats_printed_results.sh`.

## Symptom

Standard output has the lines of every answered task twice.

## Cause

Only writes to files that the replay had opened were suppressed.

## Fix

The tracer performs each write to standard output itself, and drops the lines that the dead process has written.

## Cost

Every worker is traced from its start (journal/mpi-file-history.md).
