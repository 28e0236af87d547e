# Master cannot move to replica host

Class: other. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/master_cannot_move_to_replica_host.sh`.

## Symptom

With no fault, as in "Move the master yourself" of docs/takeover.md: a job is cancelled, and continued with `run --job
job --output new --adopt` on the last of the site's `hosts`. The configuration is unchanged, and has no master_host.

Expected: the job ends with status 0, and keeps its saved results.

Observed: status 3, "its disk is empty or old, and no replica has them. Restore the log, or use `metacomm recover`".
Both replicas are intact.

## Cause

ParseReplicas leaves out the local host, so every replica gets another index, and looks in another directory.
PrepareJobDirectory overwrites the addresses of --job with those. See adopt_recomputes_saved_results.sh.

## Fix

The job description stores the hosts of replicas and gateways, and `KeepStoredIndices` gives each host of the next
configuration the index that it had. The index of a removed host goes to a new one, or stays unused and counts as a lost
disk. A replica on the master's new host stays a holder, and a spare replaces it as a voter.

## Cost

That host stores the log twice.
