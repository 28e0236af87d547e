# Gateway restart idles cut off site

Class: crash or hang. Found by: a trial (core and histories).
Test: `tests/cases/bugs/faults/gateway_restart_idles_cut_off_site.sh`.

## Symptom

The remote site s1 has a long queue and is cut off. Its gateways are then killed once, and restart at once. CONTROL=1
leaves out the kill.

Expected: the two workers of s1 start about 50 units in the next 14 s of the cut, as in release 0.3.0.

Observed: they start none until the cut ends, although the gateways have recovered the inputs.

## Cause

SiteDispatcher takes an absent SiteState::steering() for a pause, and no gateway stores that on its disk.

## Fix

Each gateway stores the steering beside its spool, and restores it at its start.

## Cost

One small write for each change of the steering.
