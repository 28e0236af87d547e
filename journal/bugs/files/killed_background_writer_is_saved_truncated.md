# Killed background writer is saved truncated

Class: wrong answer. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/killed_background_writer_is_saved_truncated.sh`.

## Symptom

The wrapper starts the model in the background and lacks `wait`. At each time step the model opens its output, appends a
line and closes it, as Fortran's position="append" and R's write(append = TRUE) do.

Expected: the members fail, or have all 40 time steps.

Observed: status 0 without a warning, and each member is saved with about half of its time steps.

## Cause

Reaper::RecordUnfinishedPaths sees only the files that are open at the moment of the kill.

## Fix

If files change while descendants outlive the command, they get 2 s more. An output that changes in that period too
fails the member, as does a standard output that still grows.

## Cost

Up to 2 s more for a member with a background process that writes.
