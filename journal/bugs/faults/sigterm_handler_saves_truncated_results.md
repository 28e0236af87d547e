# Sigterm handler saves truncated results

Class: wrong answer. Found by: a trial (core).
Test: `tests/cases/bugs/faults/sigterm_handler_saves_truncated_results.sh`.

## Symptom

A model has its own SIGTERM handler, which sets a flag that ends its time loop cleanly, as many do for batch systems.
The user cancels the job and resumes it. There is no fault.

Expected: every saved result has all 20 days.

Observed: status 0 and no message. The running units are saved with a part of their days, and the workers go on to save
later units with 0 days. A SIGTERM from outside to one worker (SIGNALS_WORKER=1), as at the end of an allocation, does
the same.

## Cause

InstallDrainHandler (ensemble/worker/drain_signal.cc) gives up if the program has a handler, so the worker neither
drains nor knows of the signal, although NodeAgent::ApplyDirective still sends SIGTERM to drain it. The observer does
not report a signal that reaches the worker's own process.

## Fix

The worker's handler calls the program's, discards the running unit's result, and drains. If a unit has replaced that
handler, the observer reports the signal, with the same effect (test_result_after_a_handled_sigterm_is_not_saved). Not
covered: a handler that a unit installs in an unobserved worker, and `signalfd`.

## Cost

Such a program loses its running units at a cancellation, even if they would have ended in time.
