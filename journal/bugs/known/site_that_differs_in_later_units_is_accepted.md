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

If units at two sites have read one data file with different contents, a checked worker also repeats the site's first
unit that has read it, and one more unit whenever the number of the site's results has doubled. Such sites are not
refused outright, since a configuration file or a file in another byte order differs on purpose.

Only repeating every unit would find every difference. One that affects few units, or comes from a build and misses the
first unit, can still pass (K19).

## Cost

For a site with other data, up to 8 executions and one for each doubling: 28 for a million results. Each is another
chance to refuse an unstable or unseeded model.
