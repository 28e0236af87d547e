# Site with side effects lost before check is accepted

Class: wrong answer. Found by: developer, agreement.
Test: `tests/cases/bugs/known/site_with_side_effects_lost_before_check_is_accepted.sh`.

## Symptom

Units have side effects. A site with an outdated data file saves results, and is lost before it has repeated its held
unit. The run has status 0 and a warning.

## Cause

A saved unit with side effects never runs again, so no checked worker can reproduce the site's results.

## Fix

Open: only the held result could be compared, and the lost site's lease on its unit passes to another site, which would
run it at the same time as the check.

To avoid it: if the summary names an unchecked site, run `metacomm retry --site` for it, and resume.

## Cost

None.
