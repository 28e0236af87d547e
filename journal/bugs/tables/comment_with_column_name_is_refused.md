# Comment with column name is refused

Class: other. Found by: a trial (member files).
Test: `tests/cases/bugs/tables/comment_with_column_name_is_refused.sh`.

## Symptom

An output has the commented header "# year flow", and the comment "# leap year" between its rows.

Expected: the comment is ignored, as docs/table-outputs.md says, and all members are saved.

Observed: Under the header '# year flow', the comment '# leap year' fails every member with column=flow: 'another
header, with year in place of flow' (minor).

## Cause

text_cells.cc CheckLaterHeaders: any comment with as many words that has the other names, in any position (911d6bd5).

## Fix

The comment must have the other names in their columns, or all names in another order.

## Cost

None.
