# Resume without replicas ignores takeover

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/resume_without_replicas_ignores_takeover.sh`.

## Symptom

The master's host dies, and a replica finishes the job. The host returns, and the user repeats `run` there but forgets
--config, so that the job has one local site and no replicas.

Expected: the run is refused until `recover`, or it gets the replicas' results.

Observed: status 0 without a warning. About 75 acknowledged units are computed again, and have other results than those
that the replicas have saved and exported.

## Cause

LogReplicator::GetAbsentVoters in result_log/replication/log_replicator_voters.cc looks only among the configured
followers. With none, HasHeardAllVoters is true, although the log names three voters and has neither the `latest` marker
nor a committed end.

## Fix

Before job.json is replaced, `CheckReplicasAreKept` refuses a configuration that leaves fewer than two of the log's
voters, unless the directory is known to have the latest log or `recover` was given. Renaming the master's site, or
changing its `directory`, counts as removing its replicas.

## Cost

After a crash, the replicas can be removed only after one run with them.
