# Site that differs in unchecked units is accepted

Class: wrong answer. Found by: work on the code (master).
Test: `tests/cases/bugs/agreement/site_that_differs_in_unchecked_units_is_accepted.sh`.

## Symptom

One site has another levee height in a variable, which changes only the results of large floods. The run has status 0. In one
run, 24 of 60 results were wrong.

## Cause

The check repeats one saved unit, and the first reader of each data file that differs. Their results do not depend on the variable.

## Fix

Closed by the recorded environment ([recorded-environment.md](../../recorded-environment.md)). Until then:

Open, and inherent in a sample. For any units that are compared, a site may agree in those and differ in another one, and until
that one is compared it gives the same observations as a correct site. Only computing every unit at two sites would tell them apart.

To avoid it: pass settings as arguments, and data with `--shared-input`. Or put the most demanding member first in the table.

## Cost

None.
