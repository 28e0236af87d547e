# Own processor limit counts as outside kill

Class: other. Found by: a trial (files of members).
Test: `tests/cases/bugs/faults/own_processor_limit_counts_as_outside_kill.sh`.

## Symptom

The wrapper gives a fast solver one second with `ulimit -t`, and falls back on a robust solver if that is exceeded.

Expected: the member is saved with the robust solver's value, as it is with observe = false.

Observed: each attempt ends with status 0, is discarded as "interrupted by signal 9 (Killed) from outside", and the
member fails after 12 attempts.

## Cause

Tracer::HandleExit takes every SIGKILL without a traced sender for an outside signal. The kernel sends this one for
RLIMIT_CPU, which the member has set itself.

## Fix

The tracer records an RLIMIT_CPU that a tracee sets, and takes a SIGKILL near that processor time for the member's own.

## Cost

None.
