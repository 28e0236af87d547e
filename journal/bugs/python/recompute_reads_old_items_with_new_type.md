# Recompute reads old items with new type

Class: lost data. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/recompute_reads_old_items_with_new_type.sh`.

## Symptom

A calibration with Pool.map gets a fourth parameter, and is repeated with recompute=True, as the refusal advises.

Expected: the results of the new items, or a refusal that keeps the saved results.

Observed: all saved results are discarded, and the job stops with "malformed data: expected 8 bytes, found 0". So does
every repetition. With fewer parameters, the old units are saved with results of truncated inputs.

## Cause

Logged calls with the definition key 0 mean "the first call's function and input type". CallClient::StoreFirstCall
replaces that call, so the old rows are decoded with the new input type.

## Fix

A Pool's first call replaces the stored one only if it has the same input type and the same function name, and the log
has no later call of that function. Any other call gets a definition of its own, like a later call.

## Cost

`accept_changes=True` computes the calls of a function again if it was both renamed and edited, or if the script calls
it with several values of its variables.
