# Copy precedes prefetched unit

Class: other. Found by: work on the code (older cases).
Test: `PredictionTest.NoCopyStartsBeforeARecalledUnit`.

## Symptom

6,000 units of 5 ms are followed by 200 units of 25 s, on 210 workers at three sites. In about one run of three, copies
took workers while some long units had never started, so the job took two unit times.

## Cause

Workers that had only seen short units prefetched the recalled ones. The site's queue was then empty, and its idle
workers took copies before the prefetched units came back. The master held back only copies of young executions. The
rule is that of 0.3.0, and the race shows in 16 of 300 modelled runs.

## Fix

The master copies no running unit, and a dispatcher starts no copy, while a worker may still return prefetched units.
None of the 300 modelled runs fails.

Real runs showed two more paths. Young executions passed for late results
(`CopyTest.UnreportedExecutionsAreNotTakenForLateResults`), and units that a site was about to start were copied while a
third site had a queue (`LeasePlannerTest.BrieflySilentSiteIsNotCopiedWhileAnotherHasAQueue`).

## Cost

A copy starts up to 1.5 s later after units of under 100 ms.
