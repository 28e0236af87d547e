# Gateway on master host makes manual fields lost

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/gateway_on_master_host_makes_manual_fields_lost.sh`.

## Symptom

`retry --lost-fields` discards the results of a manual site whose second gateway is on the master's host.

## Cause

That gateway's empty store answered for the whole site.

## Fix

A field of a manual site that this host lacks is unavailable, and not lost.

## Cost

None.
