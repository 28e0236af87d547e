# Remote readers exhaust a gateway's memory

Class: other promise. Found by: an independent tester.
Test: `tests/cases/bugs/stores/remote_readers_exhaust_gateway_memory.sh`.

## Symptom

A gateway grew by 2 MiB for each reader of a stored field. In the basin study it grew by 300 to 450 MB whenever many folds began.

## Cause

It read every requested chunk at once, and kept it in the queue to its reader.

## Fix

A `ReadBudget` for each other gateway, and one for the site's ranks, counts a chunk from its read until its last queue releases it.
Reads wait for room. The case's gateway peaks at 59 MB.

## Cost

One gateway fetches at most 8 MiB per round trip from another: 800 Mb/s at 80 ms. Chunks that a gateway only forwards are not counted.
