# Accept changes gives other functions results

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/accept_changes_gives_other_functions_results.sh`.

## Symptom

A script computes peaks with Pool.map. The user adds a call for volumes before it, is refused, and adds
accept_changes=True. The function for peaks is unchanged, and still called.

Expected: the volumes and the peaks, or a refusal.

Observed: the volumes are the saved peaks, with only a warning of an earlier revision.

## Cause

Logged calls with the definition key 0 belong to whichever function is the first call's, and CallClient::StoreFirstCall
replaces that. Later calls are matched by their own digests.

## Fix

A Pool's first call replaces the stored one only if it has the same input type and the same function name, and the log
has no later call of that function. Any other call gets a definition of its own, like a later call.

## Cost

`accept_changes=True` computes the calls of a function again if it was both renamed and edited, or if the script calls
it with several values of its variables.
