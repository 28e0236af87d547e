# Master of batch site cannot move to replica host

Class: hang. Found by: an independent tester.
Test: `tests/cases/bugs/takeover/master_of_batch_site_cannot_move_to_replica_host.sh`.

## Symptom

`run --job --adopt` on a replica's host of a batch site stalled with empty copies.

## Cause

That host's replica was planned in the new output directory.

## Fix

A replica always runs below the site's `directory`.

## Cost

That host needs an ssh login to itself.
