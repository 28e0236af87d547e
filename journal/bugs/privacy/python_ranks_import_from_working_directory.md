# Python ranks import from working directory

Class: security. Found by: a trial (shared hosts).
Test: `tests/cases/bugs/privacy/python_ranks_import_from_working_directory.sh`.

## Symptom

A user runs `python3 ~/script.py` in /tmp, where another user has left a file statistics.py. The script's function
imports the standard module of that name. Python does not search the working directory for a script, so the script's own
call of the function is right.

Expected: metacomm.map returns [2, 3, 4], and the other user's file is not executed.

Observed: the workers execute the other user's file as the job's user, and [-1, -1, -1] is saved with status 0 and no
warning.

## Cause

LaunchedJob.start in python/metacomm/_job.py starts every rank as `python -m metacomm._rank`, which puts the working
directory first on sys.path. unpacking.py only appends the script's search path.

## Fix

Ranks start with `python -c`, which removes the working directory from `sys.path` before any import. Workers keep the
old arguments in their fingerprint, so earlier runs resume.

## Cost

None.
