# Rerun fails for other user

Class: other. Found by: a trial (shared hosts).
Test: `tests/cases/bugs/privacy/rerun_fails_for_other_user.sh`.

## Symptom

A user reruns a member of a colleague's finished table run. The output directory has the default modes under umask 022,
so `export`, `extract` and `verify` work for that user.

Expected: the member runs, as it does for a copy of the output directory without job/.

Observed: "filesystem error: status: Permission denied [../owner/out/job/job.json]".

## Cause

GetThreadCount in cli/results/rerun.cc uses the throwing std::filesystem::exists on a file below job/, which has mode
0700.

## Fix

`rerun` uses the job description only if it is readable, as the other readers do.

## Cost

Another user reruns a member with one thread and no site name.
