# Overflow row is taken for comment

Class: wrong answer. Found by: a trial (everyday use).
Test: `tests/cases/bugs/tables/overflow_row_is_taken_for_comment.sh`.

## Symptom

A CSV output's row that starts with `#######`, a formatter's overflow, is dropped.

## Cause

Every line that starts with `#` was a comment.

## Fix

The member fails (../tables/comment_with_tab_is_saved_as_row.md). Alone or before a space, several `#` stay a comment, since
rules and headings look the same. A declared `shape` finds such a missing row.

## Cost

None.
