# Dry edge hides difference in large grid

Class: wrong answer. Found by: a trial (limits).
Test: `tests/cases/bugs/agreement/dry_edge_hides_difference_in_large_grid.sh`.

## Symptom

Members write a depth grid of 4 million cells, with NaN where it is dry. The second site's build leaves a thin film at
the flood's edge dry (2% of the wet cells, which the check tolerates), and overflows in 60 cells of the channel, where
it gives 100 m in place of about 1 m. The relative L2 difference of every member is above 50%. The site passes its
check, its results are saved, and the run ends with status 0 and without a warning.

## Cause

The count sketch omitted each bucket whose number of wet cells differed, which was every bucket.

## Fix

Every bucket counts, less four standard deviations of what the unpaired cells can add. The subset estimates their number
and magnitude. A checksum of the indices shows which buckets have any.

## Cost

In water levels with a moving edge, a local error below that allowance is seen only by the subset.
