# Master without gateways is not replaced

Class: crash or hang. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/master_without_gateways_is_not_replaced.sh`.

## Symptom

A partial partition: the master's host loses its connections to both gateway hosts of its site, but keeps those to the
replicas. The replicas' hosts reach every host.

Expected: results are saved again within a few times reissue_timeout, through a takeover or a spare gateway.

Observed: nothing is saved until the partition ends.

## Cause

Leadership::UpdateOwnMaster in launcher/takeover/leadership.cc calls a master live while it commits, and an idle one
commits heartbeats with the replicas alone. SiteMonitor::IsSpareNeeded counts the gateways that the spare's host
reaches, whether or not they have a master.

## Fix

On a host whose holder hears a live master, a gateway without a master counts as silent, so a spare gateway starts.

## Cost

None measured.
