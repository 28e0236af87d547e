# Interrupted calls block corrected script

Class: crash or hang. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/interrupted_calls_block_corrected_script.sh`.

## Symptom

A submitted function never ends, since its tolerance is 0. The user presses Ctrl-C, corrects the tolerance, and runs the
script again with recompute=True.

Expected: the results of the corrected function, or a refusal.

Observed: the script never ends. All workers run the old function again, for calls that no future waits for. Without
recompute=True it is the same.

## Cause

Unfinished calls of an earlier script are withdrawn only when the Pool closes (PoolClient::SendRequest), and
open_unit_count, a single bound, releases them before any new call.

## Fix

When a call is released, the earlier unfinished calls that the script has not claimed are withdrawn. A later claim
restores them.

## Cost

A repeated script that makes its calls in another order interrupts those that a detached job is computing.
