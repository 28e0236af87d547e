# Site lost before check is accepted

Class: wrong answer. Found by: work on the code (agreement).
Test: `tests/cases/bugs/agreement/site_lost_before_check_is_accepted.sh`.

## Symptom

One site has an outdated data file, which changes its results tenfold. Its host is lost after it has saved a result, and
before it has repeated the reference unit.

Expected: every result is that of the master's data, or the job has a nonzero status.

Observed: status 0, and the results that the site had saved are wrong.

## Cause

A new site's results are saved while its check is pending. If its workers are gone, the end of the run stops waiting for
the check, and gives only a warning.

## Fix

At the end of a round, the master asks the site's relay every second whether the context has a worker. After 5 s without
one, a checked worker reproduces one of the context's saved results instead. This also ends the wait of eight unit times
for a lost host. Units with side effects remain open: see
site_with_side_effects_lost_before_check_is_accepted.md.

## Cost

One execution at a checked site.
