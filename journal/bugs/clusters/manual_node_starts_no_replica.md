# Manual node starts no replica

Class: crash or hang. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/clusters/manual_node_starts_no_replica.sh`.

## Symptom

With no fault, as docs/manual-starts.md describes for a table run or a mix of launchers: the configuration has no
master_host, every host of a manual site runs `metacomm node`, and the master's host runs `metacomm run --job job`.

Expected: the job ends with status 0.

Observed: no host starts a replica, and the job stays stalled, waiting for them.

## Cause

StartNode parses the configuration again, and without master_host ParseReplicas (launcher/config/config.cc) takes the
local host for the master's. So each host leaves itself out of replica_hosts. The replicas of job.json are not
consulted.

## Fix

`node` takes the replicas' hosts from job.json (`LoadStoredConfig`).

## Cost

None.
