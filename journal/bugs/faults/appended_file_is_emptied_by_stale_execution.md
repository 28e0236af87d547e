# Appended file is emptied by stale execution

Class: lost data. Found by: reviewer.
Test: `tests/cases/bugs/faults/appended_file_is_emptied_by_stale_execution.sh`.

## Symptom

A member opens its shared file only with `O_APPEND`, and empties it with `ftruncate`. A cut-off site repeats it after another
site has saved it. The file stays empty, with status 0.

## Cause

An append takes no [token](../../fences.md), and the observer does not stop at `ftruncate`.

## Fix

Open. To avoid it: open the file with `O_TRUNC`, as `>` does.

## Cost

None.
