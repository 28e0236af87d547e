# Outage of peer fails agreeing site

Class: other. Found by: a trial (revisions and the site check).
Test: `tests/cases/bugs/agreement/outage_of_peer_fails_agreeing_site.sh`.

## Symptom

Each member writes its own report, so units have side effects. The second site has its own, correct build. When it
delivers its first result, the licence server of the master's site is down for up to 20 s, so every execution fails
there. CONTROL=1 has no outage.

Expected: status 0. No execution has failed at the second site.

Observed: the second site is expelled, its correct results are disputed, and the run has status 2: "site away was not
checked, because unit 1 fails when it is repeated".

## Cause

ContextChecker::HandleResult adds a failure of the peer to the checked context's failed_units. After three, within a few
seconds, RecordUnchecked fails that context for good.

## Fix

Failed repetitions fail a site only if they were its own, and of saved units.

## Cost

Not measured.
