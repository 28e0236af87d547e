# Refused collective changes buffer

Class: other. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/refused_collective_changes_buffer.sh`.

## Symptom

Ranks 0 and 1 (x86-64) and rank 2 (ppc32) call MPI_Allgather with MPI_ERRORS_RETURN. Rank 1 contributes a long that
ppc32 cannot hold.

Expected: MPI_ERR_CONVERSION on rank 2, whose buffer still has -1 -1 -1.

Observed: MPI_ERR_CONVERSION, and the buffer has 10 -1 -1.

## Cause

RunAllgather (src/mpi/collective/collectives.cc) checks and writes one part after the other. By their code, RunGather,
RunAlltoall and RunExchange do the same; with MPI_IN_PLACE, MPI_Alltoall then loses a part of its input.

## Fix

Gather, Allgather, Alltoall and the neighborhood calls copy their output first, and restore it after MPI_ERR_CONVERSION.
tests/programs/mpi/unlike_widths.c has other instances.

## Cost

One copy of the output buffer, in time and memory, if the error handler is not fatal and the job has several sites or
the rank is a stand-in.
