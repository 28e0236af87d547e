# Exiting sigterm handler fails unit

Class: other. Found by: a trial (core and histories).
Test: `tests/cases/bugs/faults/exiting_sigterm_handler_fails_unit.sh`.

## Symptom

A C program's SIGTERM handler calls _exit(1). The worker that runs unit 2 gets SIGTERM from outside, as at the end of an
allocation, in up to six attempts. With max_attempts = 1, one signal is enough.

Expected: those attempts do not count, the next one saves the unit, and the status is 0.

Observed: A program's SIGTERM handler calls _exit(1): an outside SIGTERM counts as a failed attempt, and a good unit
fails with 'the worker exited with status 1'.

## Cause

RequestDrain (drain_signal.cc) only wakes the progress thread before it calls the handler; nothing in the ProcessRecord
tells ExitNotice::IsCrash of the signal.

## Fix

Before it calls the program's handler, the worker marks its end as requested in the process record. The attempt is then
a preemption.

## Cost

None.
