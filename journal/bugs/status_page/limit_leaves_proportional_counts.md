# Limit leaves proportional counts

Class: other. Found by: tester, status page.
Test: `tests/test_status_page.py`, `test_site_counts_after_a_limit_are_exact`.

## Symptom

After `limit`, the saved bytes are those of all results, and the counts of the sites differ from the provenance.

## Cause

The log has only totals, which `ApportionSavedCount` scales.

## Fix

Open. The bytes are now scaled too, which is exact only for results of one size. Exact figures need a pass over the
results when the limit is set, as `retry` makes.

## Cost

Unknown.
