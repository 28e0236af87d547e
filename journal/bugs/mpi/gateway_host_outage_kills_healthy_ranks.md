# Gateway host outage kills healthy ranks

Class: crash or hang. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/gateway_host_outage_kills_healthy_ranks.sh`.

## Symptom

A site has its default two gateways on one head node, and its two ranks on other hosts. The head node loses its network
for 8 s, with reissue_timeout = "6s"; by default, 18 s would do. The ranks keep running, and reach each other.

Expected: exit status 0 and "sum 3".

Observed: when the head node returns, every rank of the site exits with "the job has declared it dead", and the job
fails.

## Cause

Confirmed by the control. RankServer's GetConnectivity (src/gateway/server/rank_server.cc) returns kNormal if any other
gateway of the site is reachable, also one on the same host. So FailureDetector::IsIsolated is false, both gateways
declare all ranks dead, and they spread that after the outage.

## Fix

A gateway on the same host is no evidence of a working network. Only an ensemble of one site, which has no other gateway
to ask and survives a false death, still counts it.

## Cost

None measured.
