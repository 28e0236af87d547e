# Limit leaves proportional counts

Class: other. Found by: a trial (status page).
Test: `tests/test_status_page.py`, `test_site_counts_after_a_limit_are_exact`.

## Symptom

After `limit`, the saved bytes are those of all results, and the counts of the sites differ from the provenance.

## Cause

The log has only totals, which `ApportionSavedCount` scales.

## Fix

See ../faults/site_counts_after_limit_are_proportional.md.

## Cost

A pass over the results beyond the limit.
