# Removed directory is refused after crash

Class: other. Found by: a trial (core and histories).
Test: `tests/cases/bugs/faults/removed_directory_is_refused_after_crash.sh`.

## Symptom

All hosts reboot during a table run with replicas. The user abandons it: `cancel`, `rm -r out`, and `run` with a shorter
table and the same --output. CONTROL=1 leaves out the reboot.

Expected: a new run with status 0.

Observed: the removed run is restored from the replicas, and the new table is refused with status 2, however often the
directory is cancelled and removed.

## Cause

RestoreRun takes the replicas' awaits_origin marker for a lost disk, whatever the command. Only the orderly stop of a
master removes the marker; `cancel` and a refused launch do not.

## Fix

`cancel` of a stopped job removes the replicas' marker over ssh, and the message of a restoration says so. A program
with other arguments restores nothing.

## Cost

None measured.
