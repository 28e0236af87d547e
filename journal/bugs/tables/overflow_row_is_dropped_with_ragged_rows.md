# Overflow row is dropped with ragged rows

Class: wrong answer. Found by: a trial (last repairs).
Test: `tests/cases/bugs/tables/overflow_row_is_dropped_with_ragged_rows.sh`.

## Symptom

A CSV output is declared with ragged=yes, since it ends with a row of totals. The volume of its second row has
overflowed to "####". With ragged=yes that row is now a comment, so the flood's peak is dropped without a message.

Expected: the flows 1.5 90.5 3.5 95.5, or a failure.

## Cause

`ragged=yes` also declared such a line a comment.

## Fix

The member fails with that key too.

## Cost

None.
