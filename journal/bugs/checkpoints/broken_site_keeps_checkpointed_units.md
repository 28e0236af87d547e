# Broken site keeps checkpointed units

Class: crash or hang. Found by: a trial (core and histories).
Test: `tests/cases/bugs/checkpoints/broken_site_keeps_checkpointed_units.sh`.

## Symptom

Units save checkpoints. The scratch disk of site b then fills up and stays full, so that its workers are quarantined.

Expected: site a computes the units of site b, and the job ends with status 0.

Observed: One site's scratch disk fills while its units have checkpoints: its workers are quarantined, it never gives
those units back, and the job stays 'running' at 28 of 30 with the other site idle (4 of 4, watched for 70 s).

## Cause

SiteDispatcher::HandleDirective declines the recall while checkpoint_progress > now - worker_presence_time_, and
DispatchUnits renews that time with worker_count, which includes quarantined workers; reachable for linked units since
d1245275 made ENOSPC a kHostFault.

## Fix

A unit with a checkpoint is recalled once its site has had no usable worker for as long as the unit has run.

## Cost

None.
