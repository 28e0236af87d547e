# Copy replaces results at portable site

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/copy_replaces_results_at_portable_site.sh`.

## Symptom

The master's ssh site has no installed metacomm, so `run` unpacks the portable tarball there. A job with replicas has
finished in ./out. The user copies it to ./variant on a second workstation, and runs another model there with
--recompute. Later the original command is repeated on ./out.

Expected: ./out keeps its results.

Observed: With metacomm installed from the portable tarball at the master's ssh site, --recompute on a copy on another
host overwrites the replicas, and the original then exports 0 of 6 results.

## Cause

LoadStoredConfig has no deployed metacomm_path (DeployCommand sets it only in memory), so AskReplicasForOriginal
(job_continuity.cc) and QueryOwnReplicas (command_queue.cc: steering and cancel of a stopped job) never get an answer,
and silence counts as 'no original'.

## Fix

`job.json` stores the deployed path, for steering commands. A launch asks the stored hosts with its current `metacomm_path` and
`ssh_command`. Silence is in silent_replicas_let_copy_replace_results.md.

## Cost

None.
