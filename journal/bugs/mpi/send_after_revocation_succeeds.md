# Send after revocation succeeds

Class: other. Found by: work on the code (MPI (K35)).
Test: the scenario `crossing_send` of `tests/programs/mpi/failures.c`.

## Symptom

The first send after a remote revocation succeeds, and its message is discarded. The ULFM tutorial's Fortran shrink
variant prints 3.16095 for 3.11649.

## Cause

A standard send promises no delivery, and a message that crosses a revocation is discarded by every implementation. The
tutorial's master ignores the error code of a failed receive, and adds the previous result again.

## Fix

None is needed: the receiver and every later call get MPIX_ERR_REVOKED. Failing that send was tried, and hangs the tutorial.

## Cost

None.
