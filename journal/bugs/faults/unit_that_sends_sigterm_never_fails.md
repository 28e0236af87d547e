# Unit that sends sigterm never fails

Class: crash or hang. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/faults/unit_that_sends_sigterm_never_fails.sh`.

## Symptom

One unit of a C program runs a shell script that fails, and whose EXIT trap is the common `kill 0`. That sends SIGTERM
to the worker's process group. The unit returns a failure. raise(SIGTERM) in the unit has the same effect.

Expected: the unit fails after at most about 12 attempts, and the job ends with status 1.

Observed: it runs about six times a second without an end. The status blames "the end of 3 or more allocations".

## Cause

RequestDrain (ensemble/worker/drain_signal.cc) takes SIGTERM from any process but the agent for a batch system's, even
from the worker itself or its child. GetReturnReason (ensemble/worker/worker_process.cc) then turns the failure into a
preemption, which has no limit. Confirmed by the control, whose script has no trap.

## Fix

A SIGTERM from the worker itself or its process group is no preemption. After 40 preemptions without progress each one
also counts as a loss, which bounds other senders.

## Cost

A unit without checkpoints fails after 52 interrupted allocations.
