# Repeated node reissue uses old worker

Class: crash or hang. Found by: a trial (MPI replays).
Test: `tests/cases/bugs/mpi/repeated_node_reissue_uses_old_worker.sh`.

## Symptom

Under [mpi_reissue], repeating `metacomm node` only on the host of rank 0 hangs without a message.

## Cause

The new rank 0 awaits a hello, and the old worker a task, so neither learns of the other.

## Fix

A manually started worker sends rank 0 a keepalive. One that is addressed to an earlier rank 0 ends the job with a message.

Still open: if the worker notices rank 0's death first, its command ends, and the new rank 0 waits for it.

## Cost

One small message from each such worker in each `reissue_timeout`.
