# Reissue keeps marker and removes result

Class: lost data. Found by: independent test of the fix for replayed files.
Test: `tests/cases/bugs/mpi/reissue_keeps_marker_and_removes_result.sh`.

## Symptom

The restart removes a task's result, and keeps its empty marker. The task is skipped.

## Cause

An empty file stayed as a signal, although the changes before it were taken back.

## Fix

Such a signal is removed if the worker looks for it before it has repeated those changes.

## Cost

Until then, the worker stops at each system call.
