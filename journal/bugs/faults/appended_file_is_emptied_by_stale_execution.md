# Appended file is emptied by stale execution

Class: lost data. Found by: a review.
Test: `tests/cases/bugs/faults/appended_file_is_emptied_by_stale_execution.sh`.

## Symptom

A member opens its shared file only with `O_APPEND`, and empties it with `ftruncate`. A cut-off site repeats it after another
site has saved it. The file stays empty, with status 0.

## Cause

An append takes no [token](../../fences.md), and the observer's filter does not stop at `ftruncate`.

## Fix

The observer follows a descriptor that appends to a shared file. Its `ftruncate` needs the token and is a side effect, as is
`O_TRUNC` with `O_APPEND`. inherited_append_descriptor_is_truncated_by_stale_execution.md is open.

## Cost

Up to 1,000 stops in an attempt that keeps such a descriptor open.
