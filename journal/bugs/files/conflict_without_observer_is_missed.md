# Conflict without observer is missed

Class: wrong answer. Found by: developer, members.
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

Open. Remove the `cat` from this model, and it is a correct one that overwrites a progress file. Both leave the same
files with the same modification times. Only the process that reads differs, which takes tracing.

inotify was tried (a13ab319) and undone: its events name no process, and the second execution that had to confirm a
conflict repeated side effects (files/unobserved_members_with_database_run_twice). Refusing unobserved sites would
refuse the job of `tests/test_lab_job.py`.

A second observer was tried as a prototype: a preloaded library that marks the writer at each `open`, `fopen` and
`rename`. It stopped 26 of this case's 27 wrong reads, and found the conflict by rename. It was dropped because it broke
programs that are unobserved today, and that run: one with AddressSanitizer refused to start, and `qemu-ppc model 2>&1`
got the loader's error message in its output. It would also miss static and setuid programs.

To avoid it: write such files in the scratch directory.

## Cost

None.
