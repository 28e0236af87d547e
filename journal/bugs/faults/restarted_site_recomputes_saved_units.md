# Restarted site recomputes saved units

Class: other. Found by: a review (audit of release 0.2.0).
Test: `SiteDispatcherTest.LeasesOfAnEarlierLaunchWaitForTheMaster`.

## Symptom

K75. After every process was killed, one site computed 33 acknowledged units again.

## Cause

A restarted dispatcher waited only 3 s for the master before it ran the leases on its disk.

## Fix

It no longer occurs: since a site's steering is keyed by its launch, a new launch assigns nothing before the master's
first directive.

## Cost

None.
