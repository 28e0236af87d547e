# Copy of upgraded run blocks original

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/copy_of_upgraded_run_blocks_original.sh`.

## Symptom

After an upgrade, the user copies a run of an earlier release that has no replicas, and first tries to append rows to
the copy, at an ssh site. Then the user does the same with the original. A run of release 0.3.0 behaves alike. CONTROL=1
repeats the original's command once before it is copied.

Expected: the original resumes with status 0.

Observed: status 3, "the result log lacks results that were acknowledged": it has the copy's gateway state and spools.

## Cause

An earlier job.json has no origin_directory, and ReadOriginDirectory falls back to the master's command file, which only
a job with replicas has. The copy so counts as moved, and gets no directory_salt.

## Fix

Without replicas, a directory whose location is new or unknown asks the gateways' hosts which location they have served
last. If that is not in its history, it gets a job of its own.

## Cost

The first resume after a move or an upgrade makes one more ssh connection to each gateway's host.
