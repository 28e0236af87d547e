# Spawned child counts memory twice

Class: crash. Found by: reading of other projects' bug reports.
Test: `tests/cases/bugs/resources/spawned_child_counts_memory_twice.sh`.

## Symptom

A member is killed for its memory while `posix_spawn` starts a child.

## Cause

Until its exec, the child has the parent's address space, which was counted for both.

## Fix

A process that shares its parent's address space, according to `kcmp`, counts as empty.

## Cost

One system call for each process and measurement.
