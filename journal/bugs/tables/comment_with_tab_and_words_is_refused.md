# Comment with tab and words is refused

Class: other. Found by: a trial (last repairs).
Test: `tests/cases/bugs/tables/comment_with_tab_and_words_is_refused.sh`.

## Symptom

A table with spaces between its cells ends with the comment "##<TAB>finished after 12 steps". A tab follows the "##",
and one word is a number, so the line passes for an overflow, although it has five cells, and the rows have two.

Expected: the flows 1.5 2.5.

## Cause

The test for an overflow ignored the table's delimiter.

## Fix

It uses the table's cells. Between whitespace, the second cell must be a number.

## Cost

None.
