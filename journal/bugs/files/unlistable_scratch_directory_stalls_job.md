# Unlistable scratch directory stalls job

Class: crash or hang. Found by: a trial (operator tools).
Test: `tests/cases/bugs/files/unlistable_scratch_directory_stalls_job.sh`.

## Symptom

The scratch directory is on another file system, and users may create entries in it but not list it, as with mode 1733
on a hardened cluster. The shared input has 300 MiB. WorkerDirectories::CountSharedDirectories throws, so no member
runs.

Expected: exit status 0 with all results, as in 0.3.0, and no copy of the input remains in the scratch directory.

## Cause

The shared copy of large inputs on the scratch file system is counted and removed by listing the scratch directory.

## Fix

If that directory cannot be listed, members use the site's cache, as when it lacks the space.

## Cost

None.
