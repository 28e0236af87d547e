# Long cut test races with home site

Class: other. Found by: work on the code (CI).
Test: `test_results_of_a_long_cut_are_accepted_or_counted_as_duplicates`.

## Symptom

K82. The test failed if its commands were delayed.

## Cause

The only worker at home reached the held last unit before the other site's leases had expired.

## Fix

That worker waits for the expiry, and the later units for the cut. The assertions are unchanged.

## Cost

None.
