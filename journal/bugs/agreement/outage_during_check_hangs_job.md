# Outage during check hangs job

Class: crash or hang. Found by: a trial (revisions and the site check).
Test: `tests/cases/bugs/agreement/outage_during_check_hangs_job.sh`.

## Symptom

As outage_of_peer_fails_agreeing_site.sh: units have side effects, and every execution at the master's site fails for
about 10 s while the second site is checked. Then the outage ends. CONTROL=1 has no outage.

Expected: the master's site computes the remaining units.

Observed: the job stays `running` and saves nothing more; it was watched for 2 min. The master's site has one idle
worker and no queued unit, and `status` names neither a quarantine nor a stall. This depends on timing, so a pass proves
nothing. Cause (inferred from the code and the executions): two units fail twice each, which opens the worker's circuit
breaker and leaves both kUnconfirmed. If the other site has taken the queued units, no health check can run: with side
effects there is no canary, and the site, whose usable_count is 0, gets no lease.

## Cause

A site whose circuit breakers were all open got units for its health checks only while the job was stalled. That needs a
failed health check, and no usable worker anywhere. So the site stayed idle for the rest of the job, which hung if the
other site had failed its check.

## Fix

Such a site gets a unit whenever it has none queued and no canary, if necessary by a recall from another site. The last
units are left to usable workers. The script has passed since the peer's outage no longer fails the other site;
`HealthCheckTest.SiteWithSideEffectsRecoversFromItsOutage` fails without this fix.

## Cost

One unit waits at a broken site until the other sites run short.
