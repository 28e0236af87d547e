# Cut off site ends after loss of other host

Class: other, worse than release 0.3.0. Found by: tester, audit of recent fixes.
Test: `tests/cases/bugs/audit/cut_off_site_ends_after_loss_of_other_host.sh`.

## Symptom

A manual site loses one of its two hosts as it is cut off. The other exits with status 3 after 20 times
`reissue_timeout`, and never delivers its results.

## Cause

The fix of `suspended_gateway_host_outlives_job` took both losses at one time for this host's own absence.

## Fix

Open. Applying that rule only after a suspension passed this script, and was undone: a host whose network fails until after the
end then waits for twice `site_autonomy`, against `test_host_that_returns_after_the_end_exits`. Both hosts see the same events.

## Cost

Unknown.
