# Conflict without observer is missed

Class: wrong answer. Found by: work on the code (members).
Test: `tests/cases/bugs/files/conflict_without_observer_is_missed.sh`.

## Symptom

With observe = false, members write their parameter to one path, and the model reads it back.

Expected: every result is that of its own row, or the job has a nonzero status.

Observed: status 0, and nearly every result is another member's.

## Cause

Only the observer finds conflicts between units. Under default settings it is off where `ptrace` or `process_vm_readv`
is forbidden, without seccomp filters (as under qemu-user), before Linux 5.3 on other processors than x86-64, and after
a setuid, sanitized or 32-bit program. It also misses the tasks of `srun` and Docker. `metacomm status` names the
reason.

This case was run with a filter that forbids each of the two calls, and ended with status 0. With the calls of Linux
3.10 on x86-64, and in a user namespace, it was refused.

## Fix

[Observed or declared](../../observed_or_declared.md): the run is refused until the user declares the files of its units.

## Cost

None.
