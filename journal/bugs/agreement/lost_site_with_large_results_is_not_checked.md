# Lost site with large results is not checked

Class: wrong answer. Found by: a reproduction of a known bug.
Test: `tests/cases/bugs/agreement/lost_site_with_large_results_is_not_checked.sh`.

## Symptom

Units have side effects. One site has its own scale.txt, which changes its results tenfold. Its host is lost after it
has saved a result, and before it has repeated its held unit. That unit's result exceeds 1 MiB, so the master has not
kept it.

## Cause

The master keeps no held result that has fragments, and an unchecked site had status 0.

## Fix

Results that a round leaves unchecked end the run with status 2.

## Cost

The results of such a site need `retry --disputed`, or `result_tolerance = inf`.
