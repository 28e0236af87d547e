# Neighbor alltoallw refuses bottom

Class: other. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/neighbor_alltoallw_refuses_bottom.sh`.

## Symptom

Three ranks in a ring exchange two doubles with MPI_Neighbor_alltoallw. The buffers are MPI_BOTTOM, and the
displacements are addresses from MPI_Get_address. No fault is injected.

Expected: "13 2" on rank 0.

Observed: the job ends with MPI_ERR_BUFFER, "the buffer is NULL".

## Cause

PartitionedBuffer::Split (src/bindings/mpi/collective/collective_arguments.h) constructs each Buffer, which refuses NULL
for a predefined datatype, before it adds the displacement.

## Fix

With MPI_BOTTOM, the displacement is the address that is checked. The datatype of an empty part is ignored, so it may be
MPI_DATATYPE_NULL.

## Cost

None measured.
