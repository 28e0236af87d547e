# Reissue buffers sends without limit

Class: other. Found by: developer, MPI.
Test: `tests/cases/bugs/mpi/reissue_buffers_sends_without_limit.sh`.

## Symptom

Under [mpi_reissue], rank 0 sends 300 tasks of 1 MB before it receives an answer, while the worker is still starting. It
holds them all in memory.

Expected: a peak resident size below 100 MB on rank 0.

## Cause

Rank 0 logs a task until it is answered, and a standard send never waits.

## Fix

Open. A worker reports what it consumes, not what it matches, so a window would deadlock a correct program that posts
its receives early. Send such tasks with MPI_Ssend, or after the previous answer.

## Cost

Unknown.
