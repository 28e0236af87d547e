# Suspended gateway host outlives job

Class: crash or hang. Found by: a trial (known bugs (K44)).
Test: `tests/cases/bugs/clusters/suspended_gateway_host_outlives_job.sh`.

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

The master's site must also refuse its connections (`cut_off_site_ends_after_loss_of_other_host`). Hosts that were away together
and reach each other cannot tell the end from a cut, and wait for twice `site_autonomy`.

## Cost

A manual gateway host that is alone for 20 times `reissue_timeout`, while a gateway of the master's site is down,
must be started again.
