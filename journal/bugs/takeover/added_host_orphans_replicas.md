# Added host orphans replicas

Class: other. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/added_host_orphans_replicas.sh`.

## Symptom

A host is added to a live job. The job is cancelled later, and the disk of the output directory is lost. The user
repeats the latest command with --adopt.

Expected: the job ends with status 0, and keeps its saved results.

Observed: status 3, "its disk is empty or old, and no replica has them. Restore the log, or use `metacomm recover`".
Both replicas are intact. After a power loss of all hosts, with no disk lost, the resume stalls with "most copies of the
result log are empty".

## Cause

ExtendRun keeps the replicas' addresses, but the next launch takes the last `hosts` of the extended list, so every
replica gets another index and an empty directory. See adopt_recomputes_saved_results.sh.

## Fix

The job description stores the hosts of replicas and gateways, and `KeepStoredIndices` gives each host of the next
configuration the index that it had. The index of a removed host goes to a new one, or stays unused and counts as a lost
disk.

## Cost

None.
