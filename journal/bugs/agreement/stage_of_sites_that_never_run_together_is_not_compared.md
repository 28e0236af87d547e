# Stage of sites that never run together is not compared

Class: wrong answer. Found by: work on the code.
Test: `tests/cases/bugs/agreement/stage_of_sites_that_never_run_together_is_not_compared.sh`.

## Symptom

Two sites run the rows of a study one after the other, and the second has a variable that changes stage b. The temporary
input of that stage is too large to keep for the check.

## Cause

No saved row of the first site has its inputs, that site has no worker, and an unchecked stage had status 0.

## Fix

Results that a round leaves unchecked end the run with status 2. Keeping inputs of any size would fill the stores.

## Cost

A correct site that cannot be checked needs `result_tolerance = inf`.
