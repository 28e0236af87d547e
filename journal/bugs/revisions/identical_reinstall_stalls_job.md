# Identical reinstall stalls job

Class: other. Found by: a trial (backups and rebuilds).
Test: `tests/cases/bugs/revisions/identical_reinstall_stalls_job.sh`.

## Symptom

Members run an installed solver, and only the last one a postprocessor too. The user changes the solver during the run,
and installs both programs again. The postprocessor has identical contents, but its change time stalls the job.

Expected: exit status 0, with every result from the old build ("The job goes on with copies", docs/revisions.md).

Observed: the job ends with status 3.

## Cause

`CodePin::IsLaterVersion` has only times for a program that no member had used before it was written again.

## Fix

With the first copy from a directory, `CodePin` records the digests and change times of the programs, scripts and
libraries there. A later copy with a recorded digest keeps the recorded time.

Code in a directory from which no member has used anything, or beyond 64 MiB or 1,000 entries of one, has no record.
Its earlier contents are unknown, so members that use it after a reinstall still fail.

## Cost

Each site reads up to 64 MiB for each such directory, once per launch.
