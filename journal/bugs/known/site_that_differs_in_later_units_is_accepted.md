# Site that differs in later units is accepted

Class: wrong answer. Found by: developer, agreement.
Test: `tests/cases/bugs/known/site_that_differs_in_later_units_is_accepted.sh`.

## Symptom

One site has an outdated channel capacity, which limits the flow of every member but the first.

Expected: every result is that of the master's data, or the job has a nonzero status.

Observed: status 0, and every result of the second site is wrong.

## Cause

The check of a site repeats one saved unit, which the difference does not affect.

## Fix

Open: only repeating every unit would find every such difference, and sites may have different files on purpose.

To avoid it: give all sites one copy of the data with `--shared-input`.

## Cost

Unknown.
