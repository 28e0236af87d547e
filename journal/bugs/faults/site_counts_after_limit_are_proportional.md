# Site counts after limit are proportional

Class: other. Found by: work on the code (status (K37)).
Test: `test_site_counts_after_a_limit_are_exact` in `tests/test_status_page.py`.

## Symptom

After `metacomm limit` hides saved results, `status` reduces the counts of all sites in proportion.

## Cause

The log's state has only each site's total.

## Fix

The results beyond the limit are counted in the log: by another thread of the master, or by `status` if no master has
seen the limit.

## Cost

One scan of the hidden or the other results, whichever are fewer. A master that ends waits 1 s for it, and otherwise
leaves proportional counts.
