# Inherited append descriptor is truncated by stale execution

Class: lost data. Found by: developer.
Test: `tests/cases/bugs/faults/inherited_append_descriptor_is_truncated_by_stale_execution.sh`.

## Symptom

As in appended_file_is_emptied_by_stale_execution.md, but the member calls `ftruncate` on a duplicated or inherited descriptor.

## Cause

The observer follows only the descriptor that `open` has returned, in that thread, and for 500 system calls per attempt.

## Fix

Open: a stop at each `ftruncate` slows Fortran models down, and a token for each append would let a copy displace the first execution.

To avoid it: open the file with `O_TRUNC`, as `>` does.

## Cost

None.
