# One shot sigterm handler loops forever

Class: crash or hang. Found by: a trial (core and histories).
Test: `tests/cases/bugs/faults/one_shot_sigterm_handler_loops_forever.sh`.

## Symptom

A C program installs a SIGTERM handler with SA_RESETHAND, which cleans up and raises the signal again to terminate the
process. Its only worker gets one SIGTERM.

Expected: the handler runs once, the worker is restarted, and the job completes.

Observed: A SIGTERM handler with SA_RESETHAND that raises the signal again (the usual cleanup idiom) now recurs forever:
the worker spins, is never restarted, and a job with one worker hangs.

## Cause

d1245275: InstallDrainHandler (drain_signal.cc) drops SA_RESETHAND, and RequestDrain does not emulate it.

## Fix

The chained action keeps all of the program's flags. After the handler has run, the default action ends the process.

## Cost

None.
