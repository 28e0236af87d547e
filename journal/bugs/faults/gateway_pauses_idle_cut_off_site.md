# Gateway pauses idle cut off site

Class: other. Found by: a trial (time bounds and limits).
Test: `tests/cases/bugs/faults/gateway_pauses_idle_cut_off_site.sh`.

## Symptom

A cut-off site whose gateways stalled for 0.9 s every 3 s started no unit.

## Cause

After each pause, the dispatcher waited 3 s for a master that it could not reach.

## Fix

It waits only if it has heard the master within 3 s. The site then started 169 units, and its reference 226.

## Cost

A replaced dispatcher of a cut-off site can assign a unit before it hears its successor, which costs a duplicate.
