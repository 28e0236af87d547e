# `--append` replaces a selected row whose source was once retried

Class: wrong answer. Found by: a tester after release 0.5.0.
Test: `tests/cases/bugs/studies/append_replaces_reader_of_retried_row_with_side_effects.sh`.

## Symptom

A row was retried with an equal output before its stage had side effects. A later `--append` of rows that were not selected replaced the saved row that read it.

## Cause

`HasRewrittenFiles` exempted final units, but not the conditional ones that an append makes of a selection. No release had this bug.

## Fix

`FinalResults::earlier_unit_count` separates the sources that a conditional result has outlasted from those that ran later.

## Cost

None known.
