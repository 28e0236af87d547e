# Site that changes noisy field is accepted

Class: wrong answer. Found by: work on the code (agreement).
Test: `tests/cases/bugs/agreement/site_that_changes_noisy_field_is_accepted.sh`.

## Symptom

A Monte Carlo model seeds itself, and its result varies by up to 5% between executions. One site has an outdated data
file, which makes its results 1,000 times as large.

Expected: every result is within 10% of that of the master's data, or the job has a nonzero status.

Observed: status 0, and about half of the results are 1,000 times too large.

## Cause

In ensemble/context/reproduction.cc, an element that varies by over 1e-3 between executions gives only a warning.

## Fix

A data file with other contents is refused, whatever a repeated unit shows, unless `site_files` names it
(../../data-files-are-inputs.md).

Why 0.4.0 left it open: an attempt failed a site with the same code and a differing data file for a varying field that is off by over 30
times its variation and a factor of 5. It was undone, because a site's own settings are such a file too, so it refused
correct sites that report their run time (../agreement/slow_site_with_duration_column_is_refused.md). An unlabelled run
time may differ by any factor.

No rule can pass this script: a correct model that prints its run time, at a site whose site.cfg makes it slower, gives the
same observations.

## Cost

None.
