# Interrupted check replaces saved results

Class: lost data. Found by: a trial (known bugs).
Test: `tests/cases/bugs/agreement/interrupted_check_replaces_saved_results.sh`.

## Symptom

A job is resumed with one more environment variable, which the model does not read, and is cancelled while its context
is being checked. It is then resumed without the variable.

Expected: every result that was exported after the cancellation is in the final export.

Observed: status 0; the results of the second launch are discarded and computed again, with other random values.

## Cause

Results of a pending context are acknowledged before its verdict, and ListInterruptedChecks in
ensemble/master/contexts/failed_contexts.cc selects them for removal at the next launch.

## Fix

The master holds the batches of a resumed, retried or revoked context, unlogged and unacknowledged, until its verdict.
No master discards a saved result because of a verdict any more. Batches that an earlier launch held are stale.

## Cost

A resume with other variables saves its first result one check later. Held batches beyond 64 MiB are computed again.
Results that 0.3.0 saved during an interrupted check are disputed, and need `retry`.
