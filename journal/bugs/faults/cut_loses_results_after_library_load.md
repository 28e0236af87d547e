# Cut loses results after library load

Class: lost data. Found by: a trial (audit of recent fixes).
Test: `tests/cases/bugs/faults/cut_loses_results_after_library_load.sh`.

## Symptom

Units load a library while their site is cut off. When their workers are killed, all results of the cut are computed
again, although the gateways stay up.

## Cause

A worker kept its results in memory until the master had admitted the library.

## Fix

The worker sends them at once, each batch with its fingerprint. The master saves a batch only if it admits that.

## Cost

These batches are larger by the fingerprint.
