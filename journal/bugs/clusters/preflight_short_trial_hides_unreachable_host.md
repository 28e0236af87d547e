# Preflight short trial hides unreachable host

Class: wrong answer. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/preflight_short_trial_hides_unreachable_host.sh`.

## Symptom

Two of an ssh site's three hosts are down, and preflight gets a table of 10 short members. CONTROL=1 gives it 100,000.

Expected: exit status 1, whatever the size of the table.

Observed: "site lab: ok", with exit status 0 and a projection for all three hosts.

## Cause

RunTrial in src/launcher/preflight/preflight.cc clears the connection problems if the trial ends by itself, which it
does if the reachable hosts finish the table within 5 s of unit 0.

## Fix

A trial that ends by itself before every hop was seen is repeated as a paused job, until they are up or 20 s have
passed. Its problems are no longer cleared.

## Cost

A second launch for a table that is shorter than the start of its hosts.
