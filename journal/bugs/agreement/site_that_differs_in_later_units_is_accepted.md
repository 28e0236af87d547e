# Site that differs in later units is accepted

Class: wrong answer. Found by: work on the code (agreement).
Test: `tests/cases/bugs/agreement/site_that_differs_in_later_units_is_accepted.sh`.

## Symptom

One site has an outdated channel capacity, which limits the flow of every member but the first.

Expected: every result is that of the master's data, or the job has a nonzero status.

Observed: status 0, and every result of the second site is wrong.

## Cause

The check of a site repeats one saved unit, which the difference does not affect.

## Fix

If units at two sites have read one data file with different contents, a checked worker also repeats the site's first
unit that has read it. Such sites are not
refused outright, since a configuration file or a file in another byte order differs on purpose.

Only repeating every unit would find every difference. One that misses the compared units can still pass (K19). A further
check at each doubling of the site's results was undone: see ../agreement/generator_seeded_once_fails_site.md.

## Cost

For a site with other data, up to 8 executions. Each is another
chance to refuse an unstable or unseeded model.
