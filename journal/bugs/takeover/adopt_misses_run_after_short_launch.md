# Adopt misses run after short launch

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/adopt_misses_run_after_short_launch.sh`.

## Symptom

A job with replicas finishes. The user repeats `run`, which has nothing to do and ends at once. Later the output
directory is lost, and the user restores it with `run --adopt`.

Expected: status 0, and the saved results of both intact replicas are back.

Observed: status 2, "--adopt found no run of this job directory on the replicas; omit it to start a new run".

## Cause

PrepareHolderDirectory in launcher/takeover/holder_directory.cc removes run/master_command at each launch, and a short
launch ends before the master's agent has sent it again. FindLatestHolder in launcher/takeover/holder_query.cc finds a
stopped run only through that file.

## Fix

The path of the output directory is in job.json, which each agent stores durably at its start.

## Cost

None.
