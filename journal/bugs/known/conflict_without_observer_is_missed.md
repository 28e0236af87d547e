# Conflict without observer is missed

Class: wrong answer. Found by: developer, members.
Test: `tests/cases/bugs/known/conflict_without_observer_is_missed.sh`.

## Symptom

With observe = false, members write their parameter to one path, and the model reads it back.

Expected: every result is that of its own row, or the job has a nonzero status.

Observed: status 0, and nearly every result is another member's.

## Cause

Only the observer finds conflicts between units.

## Fix

A table's worker watches the directories that the command and its scripts name, with inotify. If a file that they name
is written twice and then read, during each of three successive members, the worker runs a member twice. Different
numbers are a conflict.

This does not cover members on different hosts, members with checkpoints, or C and Python units.

## Cost

Each such worker runs up to three members twice. The results that were saved before the refusal stay in the log, so the
message advises `--recompute`.
