# Signalfd slows every system call

Class: other. Found by: a trial (member files).
Test: `tests/cases/bugs/faults/signalfd_slows_every_system_call.sh`.

## Symptom

A model opens a signalfd for SIGTERM, and makes 300,000 small writes.

Expected: it takes at most 5 times as long as without the signalfd, plus 1 s.

Observed: A member with a signalfd for SIGTERM and 300,000 small writes takes 14 to 25 s instead of 1 s (loaded
machine).

## Cause

tracer.cc ContinueTracee: has_signal_descriptor stops each call twice, without the limit kMaxStepCount (95e8792e).

## Fix

The filter stops only at a `read` of 128 bytes, the size of one signal. The fix for reads of several signals brought the stops back, and CI
found that. Now such a process gets a further filter for that descriptor alone ([observer-stops.md](../../observer-stops.md)).

## Cost

See faults/sigterm_read_from_signalfd_truncates_result.
