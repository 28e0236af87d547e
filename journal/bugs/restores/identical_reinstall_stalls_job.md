# Identical reinstall stalls job

Class: other. Found by: tester, backups and rebuilds.
Test: `tests/cases/bugs/restores/identical_reinstall_stalls_job.sh`.

## Symptom

Members run an installed solver, and only the last one a postprocessor too. The user changes the solver during the run,
and installs both programs again. The postprocessor has identical contents, but its change time stalls the job.

Expected: exit status 0, with every result from the old build ("The job goes on with copies", docs/revisions.md).

Observed: the job ends with status 3.

## Cause

`CodePin::IsLaterVersion` has only times for a program that no member had used before it was written again.

## Fix

Open. Its earlier contents are unknown, so it looks like staging/rebuild_mixes_old_and_new_member_programs, which gives
wrong numbers.

## Cost

Unknown.
