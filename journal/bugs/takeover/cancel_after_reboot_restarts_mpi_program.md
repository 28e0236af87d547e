# Cancel after reboot restarts mpi program

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/takeover/cancel_after_reboot_restarts_mpi_program.sh`.

## Symptom

`cancel` after a reboot started the MPI program again. Release 0.5.0 does not.

## Cause

The supervisor that was to stop the sites made an ordinary launch.

## Fix

A launch for a cancel starts no process.

## Cost

None.
