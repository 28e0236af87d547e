# Intercommunicator refusal shifts later results

Class: wrong answer. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/intercommunicator_refusal_shifts_later_results.sh`.

## Symptom

Ranks 0 and 1 (x86-64) and ranks 2 and 3 (ppc32 stand-ins) call MPI_Allreduce on an inter-communicator three times, with
MPI_ERRORS_RETURN. In the first call, rank 3 contributes a long that ppc32 cannot hold. The later calls are valid.

Expected: rank 3 gets MPI_ERR_CONVERSION, and then the sums 200 and 2000.

Observed: it gets MPI_ERR_CONVERSION, and then 2 and 200 with MPI_SUCCESS: always the result of the previous call.

## Cause

SwapReductions (src/mpi/collective/inter_collectives.cc) calls RunReduce, which throws for a refused input. The rank so
skips the local broadcast, whose message stays queued and matches the next call.

## Fix

RunReduce no longer throws for a refused input. Allreduce, Reduce and Reduce_scatter on an inter-communicator throw
after their last message. tests/programs/mpi/unlike_widths.c tests the latter two.

## Cost

None measured.
