# Recompute with new field fails every unit

Class: lost data. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/recompute_with_new_field_fails_every_unit.sh`.

## Symptom

The function of metacomm.map gets a second result field. The user is refused, and adds recompute=True, as the refusal
advises.

Expected: results with both fields, or a refusal that keeps the saved results.

Observed: all saved results are discarded, and every unit is computed and then recorded as failed, because "the lowest
unit that succeeded" returned one field. No such result exists any more.

## Cause

ResultTypeSelector takes the result type from the job record, which a new revision does not reset. Nothing compares one
new result with it before the old ones are discarded.

## Fix

The first saved result decides the structure, and does so again once no result is saved.

## Cost

None measured.
