# Failed resume replaces saved results

Class: lost data. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/failed_resume_replaces_saved_results.sh`.

## Symptom

A job is resumed with a variable that scales the model's result, which is refused. The user restores the variable, and
repeats the command without `retry`, --recompute or --accept-changes.

Expected: `handle_result` never gets two values for one unit, and no scaled value is saved with status 0.

Observed: the refused resume passes scaled results to `handle_result` as saved. The next launch replaces them.

## Cause

Results of a pending context are acknowledged before its verdict, and SelectRejectedResults in
ensemble/master/contexts/failed_contexts.cc selects them for removal.

## Fix

The master holds the batches of a resumed, retried or revoked context, unlogged and unacknowledged, until its verdict.
No master discards a saved result because of a verdict any more.

## Cost

A resume with other variables saves its first result one check later. Held batches beyond 64 MiB are computed again.
