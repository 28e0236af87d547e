# User operation gets reused datatype handle

Class: wrong answer. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/user_operation_gets_reused_datatype_handle.sh`.

## Symptom

Two ranks start MPI_Iallreduce with a user operation and a derived datatype, free that datatype, and create another
before they wait. The operation asks MPI_Type_size for the size of its datatype argument. No fault is injected.

Expected: "2 4 6 8".

Observed: exit status 0 and "2 4 3 4": the operation gets the handle of the new datatype. If none is created, the job
ends with MPI_ERR_TYPE.

## Cause

Reducer (src/mpi/datatype/reduction.cc) keeps the Datatype object alive, but passes the operation its old integer
handle, which PMPI_Type_free has released and HandleTable::Insert reuses first.

## Fix

A reduction with a user operation retains the handle, and MPI_Type_free releases it only after that. The error handler
of a freed communicator had the same fault, and now gets MPI_COMM_NULL.

## Cost

None measured.
