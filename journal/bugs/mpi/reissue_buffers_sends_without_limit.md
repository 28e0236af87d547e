# Reissue buffers sends without limit

Class: other. Found by: work on the code (MPI).
Test: `tests/cases/bugs/mpi/reissue_buffers_sends_without_limit.sh`.

## Symptom

Under [mpi_reissue], rank 0 sends 300 tasks of 1 MB before it receives an answer, while the worker is still starting. It
holds them all in memory.

Expected: a peak resident size below 100 MB on rank 0.

## Cause

Rank 0 logs a task until it is answered, and a standard send never waits.

## Fix

K50. Once rank 0 holds 64 MiB of unconsumed messages, 8 MiB of them for one worker, a standard send to that worker waits
for its match or for room. The same holds for the workers' unmatched messages to rank 0
(`test_results_wait_for_a_slow_master` in `tests/test_mpi_reissue.py`). No job without [mpi_reissue] buffers more.

The log of a table that declares too little must still grow: a new process needs each message that is no answered task.

## Cost

A worker waits for one round trip in each 8 MiB that it sends.
