# One aligned row selects other column

Class: wrong answer. Found by: a trial (clients and formats).
Test: `tests/cases/bugs/tables/one_aligned_row_selects_other_column.sh`.

## Symptom

A model joins its fields with two spaces, under the header "Timestamp  Rain  Stage  Flow (m3/s)". The time stamps have a
space. If the words of any one row happen to start or end where the header's do, the check for spaced fields is skipped
for the whole file, and column=Stage saves the rain.

Expected: the stages 1.5 1.6, or a failure.

## Cause

One row whose words each started or ended with those of the header turned the check off for the file.

## Fix

Every row must be aligned, and all its numbers but a first one on the same side.

## Cost

A table with numbers on both sides is refused if each of its rows also fits the reading with spaces, and that gives
another column.
