# Stage of sites that never run together is not compared

Class: wrong answer. Found by: developer, members.
Test: `tests/cases/bugs/agreement/stage_of_sites_that_never_run_together_is_not_compared.sh`.

## Symptom

The second site's rows of stage b differ, the status is 0, and the summary names that stage as not checked.

## Cause

No saved row of the first site has its inputs, and that site has no worker to compute a held row of the second.

## Fix

Open. Keeping each stage's inputs whatever their size fills the stores. Computing the upstream rows again at the second site would mix the
differences of several stages. A refusal would end a correct study, at its end, whenever one site has an outage.

To avoid it: give both sites workers for a while, or raise `store_size`.

## Cost

None.
