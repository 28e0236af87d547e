# Spooled results use up accept changes

Class: other. Found by: a trial (client histories).
Test: `tests/cases/bugs/revisions/spooled_results_use_up_accept_changes.sh`.

## Symptom

A cut-off site spools the results of units that have loaded a library. The user cancels, rebuilds the library, and resumes with
`--accept-changes`. Every worker is turned away, with the advice to add that option.

## Cause

The spooled batch presented the old library for admission, which used up the acceptance.

## Fix

With `--accept-changes` or `--recompute`, the master discards a batch of an earlier launch whose code awaits admission.

## Cost

Its units, which were never acknowledged, are computed again.
