# Added units prevent check with side effects

Class: wrong answer. Found by: a trial (revisions and the site check).
Test: `tests/cases/bugs/agreement/added_units_prevent_check_with_side_effects.sh`.

## Symptom

A calibration calls mc_add_units in handle_result, as in docs/calibration.md, and each trial writes its own report. The
second site's build doubles every result. Both sites compute from start to end. No fault occurs. CONTROL=1 starts with
all 40 units.

Expected: status 2 and the site's name.

Observed: the job idles until 20 s plus eight unit times have passed, and ends with status 0, the warning "was not
checked", and both builds' results.

## Cause

The first held unit is an initial one. After the first addition, GetRoundUnits has only the added units, so BeginAttempt
takes the held unit for one of another round. It begins no attempt, and does not release the unit for a later batch.

## Fix

A held unit may belong to an earlier round. The scheduler also recalls the queued units of a site without workers while
the program adds units.

## Cost

Not measured.
