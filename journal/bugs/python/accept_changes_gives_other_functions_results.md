# Accept changes gives other functions results

Class: wrong answer. Found by: tester, Python client.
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

Open.

## Cost

Unknown.
