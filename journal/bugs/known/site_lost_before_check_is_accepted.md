# Site lost before check is accepted

Class: wrong answer. Found by: developer, agreement.
Test: `tests/cases/bugs/known/site_lost_before_check_is_accepted.sh`.

## Symptom

One site has an outdated data file, which changes its results tenfold. Its host is lost after it has saved a result, and
before it has repeated the reference unit.

Expected: every result is that of the master's data, or the job has a nonzero status.

Observed: status 0, and the results that the site had saved are wrong.

## Cause

A new site's results are saved while its check is pending. If its workers are gone, the end of the run stops waiting for
the check, and gives only a warning.

## Fix

Open: without the site's workers no verdict is possible, and an allocation that ends early must not fail a correct job.

To avoid it: if the summary names an unchecked site, run `metacomm retry --site` for it, and resume.

## Cost

Unknown.
