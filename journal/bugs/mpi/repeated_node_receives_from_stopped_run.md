# Repeated node receives from stopped run

Class: wrong answer. Found by: work on the code (MPI).
Test: `tests/cases/bugs/mpi/repeated_node_receives_from_stopped_run.sh`.

## Symptom

`metacomm node` is stopped and repeated only on the host of rank 0 and the gateways. The new rank 0 receives a result
that the old rank 1 has computed from the old input. If the old ranks had exchanged a message, it hangs instead.

## Cause

A manual start has no launch id, new gateways know no earlier rank, and a rank that has received nothing sends to any
process of its peer.

## Fix

Without a launch id, MPI_Init learns the incarnation of rank 0. A packet from or for another incarnation of a rank then ends
the job, with a message that says to repeat every host's command.

## Cost

A manually started rank computes nothing after MPI_Init until it has reached rank 0.
