# Link outage after finalize kills rank 0

Class: lost data. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/link_outage_after_finalize_kills_rank_0.sh`.

## Symptom

Both ranks return from MPI_Finalize. Rank 1, at an ssh site, exits with status 0. Rank 0 then takes 70 s to compute and
write its results. Meanwhile the other site, which is no longer needed, is unreachable for 40 s, and its end of the ssh
connection is closed, as by an sshd with ClientAliveInterval.

Expected: exit status 0, and rank 0 writes ./results.

Observed: when the link returns, the job fails with "rank 1 ... was lost with its agent". Rank 0 is terminated, and the
results of the whole run are lost.

## Cause

An agent whose ranks have ended exits after 30 s without a supervisor (AgentDaemon::StopIfAbandoned). The supervisor
then starts another, and JobMonitor::RecordAgentReplacement (src/launcher/supervisor/job_monitor.cc) ends the job for
each of its ranks, also for one that it has seen finish.

## Fix

The replacement of an agent fails no rank that has ended, and starts only gateways if all its ranks have. A remote agent
also stays until the supervisor has acknowledged its ranks' output and exits, which covers an outage that begins before
those exits.

## Cost

If the job ends during such an outage, that agent stays until a later run replaces it, or for twice `site_autonomy`.
