# Appended long units lose compiled setting

Class: wrong answer. Found by: a trial (MPI and text outputs).
Test: `tests/cases/bugs/python/appended_long_units_lose_compiled_setting.sh`.

## Symptom

The script maps a compiled model, sets a parameter through the model's setter, and maps it again with two more rows. A
unit takes 6 s. The second call skips its check when it finds the saved rows, before any new row is saved.

Expected: a refusal, as with short units; no new row is computed with the library's default.

## Cause

The call counted as one with new results only after the first of them was saved, and its check had ended by then.

## Fix

It counts as such while any row lacks an outcome.

## Cost

None.
