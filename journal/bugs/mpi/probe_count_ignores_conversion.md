# Probe count ignores conversion

Class: wrong answer. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/probe_count_ignores_conversion.sh`.

## Symptom

Rank 0 (x86-64) sends 4 size_t values to rank 1 (ppc32). Each site names size_t by the MPI datatype of its own width.
Rank 1 sizes its array with MPI_Probe and MPI_Get_count, receives, and prints the mean. No fault is injected.

Expected: the count 4 and the mean 25, or an error.

Observed: exit status 0, the count 8 and the mean 12.5. MPI_Recv converts the 4 values, and its own status says 4. In
the other direction the count is half, or MPI_UNDEFINED. MPI_FLOAT and MPI_DOUBLE behave alike.

## Cause

Probe (src/bindings/mpi/point_to_point.cc) stores the portable size of the sender's type in the status, and
PMPI_Get_count (src/bindings/mpi/packing.cc) divides it by the portable size of the receiver's type.

## Fix

The status of a probe has a key for the type of the message, and MPI_Get_count and MPI_Get_elements compute what a
receive of their datatype would report, also for MPI_BYTE and MPI_PACKED. MPI_Status keeps its size.
tests/programs/mpi/unlike_widths.c has other instances.

## Cost

A lookup in a table for each successful probe. The status is refused after probes of more than 4,096 other types.
