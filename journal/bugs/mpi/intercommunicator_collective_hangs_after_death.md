# Intercommunicator collective hangs after death

Class: crash or hang. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/intercommunicator_collective_hangs_after_death.sh`.

## Symptom

Ranks 0 and 1 form one group of an inter-communicator, and ranks 2 and 3 the other. All have MPI_ERRORS_RETURN. Rank 3
is killed, and the others call MPI_Allreduce on the inter-communicator.

Expected: the three survivors get MPIX_ERR_PROC_FAILED, and the job ends with status 1.

Observed: ranks 0 and 2 get the error. Rank 1 stays in MPI_Allreduce for ever, so the job never ends. The program cannot
release it, because MPIX_Comm_revoke refuses an inter-communicator. MPI_Barrier and MPI_Bcast behave alike.

## Cause

In src/mpi/collective/inter_collectives.cc, a rank other than its group's leader waits on the hidden communicator of its
own group, which has no dead member. Its leader throws without telling it.

## Fix

Both contexts of an inter-communicator know the other group, and a death in either group ends their collective
operations. In MPI_Intercomm_create, a leader passes its error on to its group.

## Cost

None measured.
