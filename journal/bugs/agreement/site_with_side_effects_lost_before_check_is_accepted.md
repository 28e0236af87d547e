# Site with side effects lost before check is accepted

Class: wrong answer. Found by: work on the code (agreement).
Test: `tests/cases/bugs/agreement/site_with_side_effects_lost_before_check_is_accepted.sh`.

## Symptom

Units have side effects. A site with an outdated data file saves results, and is lost before it has repeated its held
unit. The run has status 0 and a warning.

## Cause

A saved unit with side effects never runs again, so no checked worker can reproduce the site's results.

## Fix

The master keeps the held result. Once another site has computed the unit, that site's batch is held, so no worker runs
the unit, and a checked worker reproduces the lost site's result.

The site stays unchecked, with a warning, if the master restarts meanwhile, or if that result exceeds 1 MiB or was
continued from a checkpoint.

## Cost

If the lost site is correct, its held unit runs two more times.
