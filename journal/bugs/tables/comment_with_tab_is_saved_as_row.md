# Comment with tab is saved as row

Class: wrong answer. Found by: a trial (MPI and text outputs).
Test: `tests/cases/bugs/tables/comment_with_tab_is_saved_as_row.sh`.

## Symptom

A tab-separated output has the comment "###<tab>2021" between two years. It is taken for a row whose first cell has
overflowed, and 2021 is saved as a flow. Only the first row is refused as ambiguous.

Expected: the flows 1.5 and 2.5, as in 0.3.0, or a failure.

## Cause

A line that might be a comment or a row with an overflow was read as a row, unless it was the first.

## Fix

Such a line is neither read nor dropped: the member fails.

## Cost

Release 0.3.0 ignored such a comment. It must now be skipped, or start with one `#`.
