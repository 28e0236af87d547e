# Failed adopt blocks later adopt

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/failed_adopt_blocks_later_adopt.sh`.

## Symptom

The output directory of a finished job with replicas is lost. The first `run --adopt` fails because ssh to the replicas'
hosts is down for a moment. The user repeats it when the hosts are back.

Expected: the second command has status 0, and the saved results are back.

Observed: status 2, "--adopt found no run of this job directory on the replicas; omit it to start a new run", at every
repetition. Following that advice computes everything again.

## Cause

The failed command has created out/job with a new job id (PrepareLaunch in launcher/supervisor/run.cc, before
SelectRun). RestoreJobDirectory in launcher/ownership/rejoin.cc returns at once if job/job.json exists, and
FindRunToAdopt then asks the replicas for runs of that new job id.

## Fix

`RestoreRun` fails before a job directory is written, and replaces that of a directory whose run has not started.

## Cost

None.
