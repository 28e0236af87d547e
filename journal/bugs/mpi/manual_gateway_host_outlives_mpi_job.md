# Manual gateway host outlives mpi job

Class: crash or hang. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/manual_gateway_host_outlives_mpi_job.sh`.

## Symptom

A manual site runs an MPI program with `metacomm node` on each host. One host has the gateways and no rank. No fault is
injected, and reissue_timeout is 1 s.

Expected: every `metacomm node` ends soon after the ranks.

Observed: the one on the gateways' host never ends. Its gateways still list every rank as finalized, so the next start
of the other hosts hangs in its first message, without an error.

## Cause

suspected. JobMonitor::CheckRanks (src/launcher/supervisor/job_monitor.cc) ends such a host when a service has finished,
which only an ensemble's master announces. RankServer::SetRunState (src/gateway/server/rank_server.cc) reports a master
for ever once any rank has joined, so SiteMonitor's timeout does not apply either.

## Fix

A gateway is finished once its MPI job is aborted, or every rank has finalized or died.

## Cost

None measured.
