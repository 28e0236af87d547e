# Suspended gateway host outlives job

Class: crash or hang. Found by: tester, known bugs (K44).
Test: `tests/cases/bugs/known/suspended_gateway_host_outlives_job.sh`.

## Symptom

A manually started host with a gateway is suspended, and continues after the job has ended on all other hosts.
reissue_timeout is 1.5 s.

Expected: its command exits within 70 s, which is over 40 times reissue_timeout.

Observed: it keeps running; its limit is twice site_autonomy, 24 h.

## Cause

SiteMonitor::AdvanceTime in launcher/agent/site_monitor.cc takes the host's own gateway for an answer of the job, and no
host stays to tell it of the end.

## Fix

A gateway tells its agents whether a client on another host is connected. A host that has lost the master and all other hosts
of its site at the same time does not count its own gateway, and exits as a worker's host does.

A site with one fixed host cannot tell the end from a cut, nor can hosts that were away together and reach each other. They wait
for twice `site_autonomy`. Refused connections are no evidence: a master's site that has rebooted refuses them too.

## Cost

A manual gateway host that is cut off from its whole site for 20 times `reissue_timeout` must be started again.
