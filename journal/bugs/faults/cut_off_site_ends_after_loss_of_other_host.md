# Cut off site ends after loss of other host

Class: other, worse than release 0.3.0. Found by: a trial (audit of recent fixes).
Test: `tests/cases/bugs/faults/cut_off_site_ends_after_loss_of_other_host.sh`.

## Symptom

A manual site loses one of its two hosts as it is cut off. The other exits with status 3 after 20 times
`reissue_timeout`, and never delivers its results.

## Cause

The fix of `suspended_gateway_host_outlives_job` took both losses at one time for this host's own absence.

## Fix

A host whose own gateway still answers exits early only if a gateway's port at the master's site also refuses connections
(`MasterSiteProbe`). That happens after the end, and not in a cut. A refusal alone is no reason to exit.

Applying the older rule only after a suspension was tried first, and broke `test_host_that_returns_after_the_end_exits`.

## Cost

A gateway host that has missed the end waits for twice `site_autonomy`, as in 0.3.0, if it cannot dial the master's site, or a
firewall there drops connections to closed ports.
