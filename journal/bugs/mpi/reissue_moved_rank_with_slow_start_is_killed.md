# Reissue moved rank with slow start is killed

Class: crash or hang. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/reissue_moved_rank_with_slow_start_is_killed.sh`.

## Symptom

A worker loads its data for 3 s before MPI_Init, with reissue_timeout = "3s"; by default, 18 s would do. Its site is cut
off for longer than site_autonomy, so the rank moves to the master's site.

Expected: the total 5050, while the site is still cut off.

Observed: the new process is killed every 1.7 s, before it reaches MPI_Init, so the job makes no progress during the
cut.

## Cause

Confirmed by the control; the path is read from the code. The gateways of the master's site do not know the first
incarnation of a remote rank, so RankRestarter::CheckSites (src/gateway/server/rank_restarter.cc) reports incarnation 0
as dead. TakeActions repeats its request after each rank_timeout until the process connects, and NodeAgent::RestartRank
(src/launcher/agent/node_agent.cc) kills any running process for incarnation 0.

## Fix

An agent ignores a request without an incarnation for a rank that it has already restarted on request.

## Cost

None measured.
