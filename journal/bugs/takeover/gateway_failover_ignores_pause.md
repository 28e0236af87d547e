# Gateway failover ignores pause

Class: other. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/gateway_failover_ignores_pause.sh`.

## Symptom

A job is paused, and its running units have ended. The process of a remote site's dispatching gateway is then killed
once.

Expected: no member starts until `metacomm resume`.

Observed: every worker of that site starts a member, while `status` says paused.

## Cause

See gateway_failover_ignores_exclusion.sh.

## Fix

Pause, exclusions and side effects are part of SiteState and its mirror. A dispatcher without them assigns nothing
before its first directive.

## Cost

None known; not measured.
