# Inherited append descriptor is truncated by stale execution

Class: lost data. Found by: work on the code.
Test: `tests/cases/bugs/faults/inherited_append_descriptor_is_truncated_by_stale_execution.sh`.

## Symptom

As in appended_file_is_emptied_by_stale_execution.md, but the member calls `ftruncate` on a duplicated or inherited descriptor.

## Cause

The observer followed only the descriptor that `open` had returned, in that thread, and for 500 system calls per attempt.

## Fix

A stop at each `ftruncate` slows Fortran models down, and a token for each append would let a copy displace the first execution.
A seccomp filter is inherited as a descriptor is. So the observer makes a thread install a second filter, which stops at `ftruncate`,
before its first open of a shared file with `O_APPEND` (`AddedFilters`). That replaces the following of descriptors, and its bound.
On PowerPC, ARM and kernels before 4.14, the first filter stops at `ftruncate`, because the injection has not been tried there.

## Cost

One stop for each rewind of a model that also appends to a shared file, or that runs on those other systems.
