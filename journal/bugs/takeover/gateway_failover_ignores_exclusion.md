# Gateway failover ignores exclusion

Class: other. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/gateway_failover_ignores_exclusion.sh`.

## Symptom

A host of a remote site is excluded. Later the process of that site's dispatching gateway is killed once.

Expected: no member starts on the excluded host.

Observed: the excluded host starts members again, and their results are saved.

## Cause

The pause and the exclusions exist at a site only in SiteDispatcher::directive_ and resume_time_
(ensemble/site/site_dispatcher.cc). LeaseMirror carries the queued units to the other gateway, but neither of those. The
next dispatcher starts with an empty directive and resume_time_ = now, and assigns units before the master answers.

## Fix

Pause, exclusions and side effects are part of SiteState and its mirror. A dispatcher without them assigns nothing
before its first directive.

## Cost

None known; not measured.
