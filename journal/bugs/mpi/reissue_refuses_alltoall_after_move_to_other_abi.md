# Reissue refuses alltoall after move to other abi

Class: crash. Found by: independent test of the clients.
Test: `tests/cases/bugs/mpi/reissue_refuses_alltoall_after_move_to_other_abi.sh`.

## Symptom

A rank that has called `MPI_Alltoall` is refused after a move to another ABI.

## Cause

Its bundles of blocks were compared as bytes.

## Fix

A bundle's parts are compared, and sketched, by their values.

## Cost

None.
