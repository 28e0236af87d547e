# Crash after return never fails

Class: crash or hang. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/faults/crash_after_return_never_fails.sh`.

## Symptom

Unit 200 of 600 writes past the end of a heap block, as an array bounds error does. The C library detects that at the
worker's next allocation, just after compute_result has returned, and aborts.

Expected: the job ends with status 0 or 1, and the other 599 units are saved.

Observed: the unit kills one worker after another at all three sites, without an end and with failed_count 0. If it is
among the first units, its crashes count as failed starts, and the whole job is refused with status 2.

## Cause

WorkerProcess::Execute (ensemble/worker/worker_process.cc) clears the running unit before the result has left the
process, and SiteDispatcher::HandleWorkerDeath re-issues the units of a crash without a running unit at no charge.
Confirmed by the control, in which the same unit aborts before it returns.

## Fix

The process record keeps the running unit until its result has left or the next unit starts, so the crash is its
failure.

## Cost

None known; not measured.
