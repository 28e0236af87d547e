# Suspended gateway host outlives job

Class: crash or hang. Found by: tester, known bugs.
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

Open.

## Cost

Unknown.
