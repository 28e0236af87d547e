# Master cannot move to replica host

Class: other. Found by: tester, result log and takeover.
Test: `tests/cases/bugs/log/master_cannot_move_to_replica_host.sh`.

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

Open.

## Cost

Unknown.
