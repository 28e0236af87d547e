# Reissue keeps superseded parameters

Class: other. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/reissue_keeps_superseded_parameters.sh`.

## Symptom

In each of 300 generations, rank 0 sends a worker 1 MB of parameters, 5 tasks, and a message that ends the generation.
The table declares the parameters persistent, and the tag of that message a stop tag. No fault is injected.

Expected: a peak resident size below 100 MB on rank 0.

Observed: more than 300 MB, without a warning: it keeps the parameters of every generation, for every worker.

## Cause

WorkerLog::DropSupersededSteps (src/mpi/reissue/worker_log.cc) drops nothing if a step between two gaps has the role
kOther, which a message with a stop tag has.

## Fix

The log cannot drop these messages, because a worker may count its stop messages. Once it has 64 steps, it keeps
messages of 64 KiB or more, other than tasks, in unlinked files in the output directory.

## Cost

One synced write for each such message, and its size on disk.
